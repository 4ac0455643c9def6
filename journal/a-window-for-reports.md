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

**Wrong guesses.**

- Leases on large exchanges, questions about where a queue is, and requests for the status. Each could flood, and each is bounded now, but none was this.
- [Heartbeats in the breaks of a long turn](bugs/new-metadata-leaders-stall-after-a-large-blackout.md#fix), by themselves, made it **worse**. A term then lasted 13 to 21 s and not 5 to 10, so the flood had longer to pile up, and the cluster had not recovered after two minutes.
  Before, it had recovered after 95 s. That run also wrote traces. Keeping a leader helps only if it can catch up.
- A node's full report began and ended with a pass over all 18,000 placement groups. For 282 nodes that was 2.0 s of a new leader's loop in a benchmark, and is now 0.3 s. It was a tenth of the leader's profile.
