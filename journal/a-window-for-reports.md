# A window for reports

**Problem.** After a blackout of 56 machines with a million queues and 200,000 clients, [each new leader of the metadata was deposed](bugs/new-metadata-leaders-stall-after-a-large-blackout.md).
Three rounds of fixes had each bounded a flood that was guessed from the code, and the outage stayed. A profile over HTTP came back empty, since its login needs the loop that was stuck.

**How we knew.** A scratch build profiled itself from its start, and logged each second what the leader had been sent. This is the first term after the power came back:

| second of the term | reports that arrived | the inbox | the oldest event had waited | lookups in line | nodes that lacked their groups' members |
|---|---|---|---|---|---|
| 1 | 57 MB | 49 MiB | 0.07 s | 0 | 121 |
| 2 | 125 MB | 160 MiB | 0.08 s | 8,709 | 183 |
| 3 | 49 MB | 192 MiB, which is its bound | 0.7 s | 12,569 | 183 |
| 10 | 19 MB, as far as they were read | 192 MiB | 6.7 s | 15,794 | 183 |

The leader takes about 17 MB of reports a second. All the copies' reports together are some tens of MB, so nearly all were repeats.
A copy without its record asks for it by reporting, whenever it is touched. The records come with the members of its group, and those had 0.4 s of the leader's loop while the reports had 5.4 s.
So the questions kept the answers away. Past its bound the inbox took batches as they came, "which slows their senders". It did not: each link buffers 16 MiB, and there are 280. The loop fell 30 s behind instead.

**Decision.** Nodes wait for receipts. A node has at most its share of 8 MiB, or 64 KiB, that the leader has not taken, and the leader sends a receipt for each 16 KiB.
While the window is full, changed groups stay in the node's set, where repeats cost nothing. Vitals and requests do not wait. And while lookups or starting nodes wait, a turn takes 16 KiB of reports, where it took 256.

| option | verdict |
|---|---|
| Ask for a record once a second | It ends this flood, and not the next. A drain and a refresh can also outrun the leader. |
| Drop batches past the bound, and have the node subscribe again | Its full report would add to the flood. |
| The leader tells a node to pause | A pause comes late, when the links are full already. A window needs no such message to arrive. |

**Result.** These are single runs on 56 machines, each on other hosts, at 100,000 messages a second. The last had the scratch build's profiler, and hosts that withheld up to 62% of a node's CPU.

| | `dfbe1503` | heartbeats in breaks, patient leases | the window too (`824eba2a`) |
|---|---|---|---|
| nacks | 697,000 | not counted | **0** |
| connections that nodes closed | 22,000 | not counted | none in the logs |
| the oldest event at the leader had waited | over 8 s | over 26 s | 0.13 s |
| leaders of the metadata | 7 | 8, and no end | 3. Two handed over since their links were slow |
| the longest stall of a queue | 95 s | over 120 s | 34 s |

**The target of 5 s is missed.** The clients' run ended at about that time, so 34 s may be too low. By the leader's own count, the last idle queue had a leader 44 s after the start. The time went to these:

| | seconds | what bounds it |
|---|---|---|
| All five voters read their logs and restore the catalog | 7.7 | A voter reads about 1 GB from a cold disk in 2.5 to 4 s, and restores for 2 s. This alone is beyond the target. |
| The first two leaders, on hosts that withheld over a quarter of their CPU, find their links slow | 5.0 | The verdict on health, which was right. |
| The third sends the members of all groups | 19 | A flaw, since mended: the nodes knew a few groups by then, and so no longer counted as starting. They got a quarter of the rate, and each group was packed three times. |
| The leader takes the remaining reports | 12 | Clients do not wait for this. |

With that flaw mended, a test's leader needs 5 turns for the members where it needed 48. **That has had no run on real machines.** By computation it leaves 3 to 5 s for the members, and the 200,000 lookups take 6 s at the measured 35,000 a second.
So about 15 s is the floor of this design on such machines. To reach 5 s, nodes would have to store their groups' records and their clients' lookups, and serve before the metadata has a leader.

**Wrong guesses.**

- Leases on large exchanges, questions about where a queue is, and requests for the status. Each could flood, and each is bounded now, but none was this.
- [Heartbeats in the breaks of a long turn](bugs/new-metadata-leaders-stall-after-a-large-blackout.md#fix), by themselves, made it **worse**. A term then lasted 13 to 21 s and not 5 to 10, so the flood had longer to pile up, and the cluster had not recovered after two minutes.
  Before, it had recovered after 95 s. That run also wrote traces. Keeping a leader helps only if it can catch up.
- A node's full report began and ended with a pass over all 18,000 placement groups. For 282 nodes that was 2.0 s of a new leader's loop in a benchmark, and is now 0.3 s. It was a tenth of the leader's profile.

## What else was looked at

- **A listing.** 41 clients listed a million queues at once in these runs, and the leader kept its term. It had 10 GiB resident meanwhile. Its turns do not grow with the list, and the cause of [the two earlier times](births.md#wrong-guesses-and-finds) is still not known.
- **The status** took two passes over the classes of all placement groups, which was 1.1 s of the leader's loop in a drain of 10 s. It now visits only the groups in trouble. That was not timed again.
- **The status of a new leader is still silent** until the nodes have reported, as when the old leader was a leaver. That is no simple flaw: until then its sums would leave queues out, and it would know of no warning.
  An answer sooner needs every reader of the status to understand a partial one.
- **Imports.** A profile of 400,000 queues on three nodes was as flat as before: applying takes a fifth of all CPU, and nothing in it over a quarter of that. Nothing cheap was found, and neither imports nor declares were changed.

## A lead: declares on nodes that are starved of CPU

An independent check ran 200 nodes on six cores, and declared 20,000 queues, 5,000 at a time. At `dfbe1503` four runs of four ended with 541, since the metadata had not answered in time. v0.6.0 got through those declares in two runs of two. Nothing was lost.
It was not traced, and came before the changes above. One later run, on four cores of a crowded machine, kept one leader and met no 541. But its cluster did not converge within 90 s, and it may not have reached the declares. **So it is not known whether this is cured.**
