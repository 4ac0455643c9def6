# The metadata in a drain

**Problem.** A rack [at full size](where-the-time-goes.md) is to go in 3 s. The metadata's leader alone took longer than that. These are the times in one run on 56 machines, where a bare round trip took 31 ms under the load.

| s | what happened |
|---|---|
| 0.2 | The newcomers had left maintenance, and a plan to even out began. |
| 0.7 | The drain's entry was applied. Its preview had waited for a barrier, behind that plan's entries. |
| 0.9 | The plan of 9,437 placements was made. |
| 1.0 | The hung newcomer was found mute. |
| 2.3 | The dead leavers were marked down. |
| **2.6** | **The plan's 17 entries were committed.** |
| 3.0 | The hung newcomer's share was planned again. |
| **10.5** | **The metadata's own copy had moved.** Its receiver had spent 1.4 s of the first 6 on decoding. |

Hardly any of that is work. Each long item was a chain of steps, of which each waited for a round trip or for a turn of a busy loop.

## How we looked

- A build that wrote a line for each plan, entry, part, batch of members and report. It ran on 18 processes of five cells, with a million idle queues and their bindings, of which one node was drained.
- `BenchmarkMovingAMillionQueues` and `BenchmarkPlanningARack`, which drive one controller with 280 cells and 18,000 placement groups.
- Simulated time, for whatever is only round trips. And profiles from the real machines.

## The metadata's own copy

The roofline was 0.4 s, for 66 MB at 200 MB/s. But one stream between two loaded machines got only 23 MB/s, so the bytes had to shrink as well.

| change | what it gained by itself |
|---|---|
| **A terse form.** A placing is written once, and a name or a key only as far as it differs from the last. | 66.5 MB became 16.0 for the lab's names, and 70.0 became 27.7 for the benchmark's. Encoding takes a tenth longer. |
| Maps are filled in order by a short way, bindings are sorted by radix and weighed once for each set of arguments. Members are indexed on two further goroutines, while the bindings are read. | Decoding takes about 60% of the time, with the terse form. On a crowded machine it took 1.9 to 2.5 s before, 1.3 to 1.5 with one further goroutine, and 0.9 to 1.1 with two. |
| **Several parts are coded for each return to the loop,** and the metadata's window is 16 MiB. | With turns of 20 ms, 320 parts took 85 turns with four at a time and a window of 16, and take 25. One at a time, 38 parts took 37 turns. |
| It is placed at once, while a large plan is still being made. | It begins a plan's computing earlier, which was 0.15 to 0.2 s on the real machines. |
| **Its new voter is no newcomer,** unless the racks need one. | Not timed alone. In the second real run it went first to the hung newcomer, and after 2.3 s to one whose link took 100 MB/s of queues. It arrived after 7.3 s. |
| A checkpoint is written once the log is calm, and not only once it is idle. | Each status and lookup is an entry, so the log of a cluster in use was never idle. After 3,500 declares a restart replays under 100 entries, where it replayed 1,480. |

On the 18 processes, the first three together took the copy from 3.1 s to 1.5, in single runs and with four parts at a time. The new voter's loop installs it in under a millisecond, and the three changes of members follow within 50 ms there.

- **The terse form needs no flag.** A list of records that begins with a count of zero and goes on was malformed before. So one decoder reads both forms, and members are sent in the same form from version 7 on.
- **A general compressor** was not tried. It would not find a placing again among 18,000 within a part, and equal states must give equal parts in every release.
- **Encoding ahead of the window** was built, and taken out again. It raises the bound on memory as much as a wider window does, and hides only one of the four waits.
- **A standby learner,** which would have the state before a drain needs it, was not built. Every entry would go to a sixth machine for good, and its rack might be the one that is drained.

## The plan

| change | what it gained by itself |
|---|---|
| **An entry has 4,096 placements** if no voter's loop serves clients. | 17 entries became 3. In the second real run, with round trips half as long, status showed five sixths of the plan by 1.4 s, where the first had a third. |
| **Members are packed off the loop,** 32,768 at a time, and are terse. | On the 18 processes half of the groups had reached their targets 1.3 s after the plan, and the last after 1.7. Now it is 0.14 and 0.32 s, with a sixth of the bytes. |
| Empty nodes that leave maintenance count as joining, so evening out waits half a second. A plan that only evens out keeps small entries. | A drain that follows has no plan to wait for and undo. With large entries it would have had to undo nearly all of one. |
| A preview is made while its barrier is on its way, and is sent after both. | One commit, which was about 90 ms. |
| A plan goes through the groups once, and copies no views. Earmarks visit only the groups that are split. | By the real profile those were 0.75 s of the 1.6 s in the first run's plans, and 0.55 of 1.5 in the second's. |
| A loop without clients assesses eight times as many groups in a turn. | The plan waits for about 3 turns and not 20, by count. That was not timed. |
| A target is asked as soon as it is planned for, and judged every 20 ms. | With simulated round trips of 200 ms, it is mute 1.07 s after the plan, where it took 1.54. |

**Several entries in flight** were not built. Each entry's note of leases refers to the state before it, so they would need a new form. Entries that commit together are applied in one turn anyway, so one large entry does the same.
The price is a turn of 30 ms, or several times that on a starved host, in which lookups wait.

**The hung newcomer's share is still planned twice.** [Its entry](a-hung-target.md) says why asking first gains nothing. The second plan is an eighth of the first, and one entry.

## The end, and a leader that leaves

| change | what it gained by itself |
|---|---|
| The leader watches leavers, and targets that owe an answer, as a small cluster watches all. | Among 260 simulated nodes a silent leaver is marked down after 1.26 s, where it took 1.8. |
| An empty leaver answers an update at once. | One delay of reports, which is 80 ms among 280 cells. |
| **A leader that is a leaver hands over only once the plan is out and the silent nodes are marked down.** Its successor would have had to find them anew before it could plan. | A simulated rack with a dead leaver and a hung newcomer takes 1.79 to 1.86 s, where it took 2.31 to 2.49. Without faults it takes 0.24 s either way. |
| A new leader lets 70 of 280 cells subscribe at once, and not 16. | 18 round trips became 4. |
| A leader that is leaving saves its drain's record every 0.2 s. | The record had put 1.5 s of 1.8 down to the new leader. |

To watch a peer more closely had a flaw of its own. Its last rare heartbeat could be older than the shorter patience, so it was taken for dead without being asked.

## Reports

A simulated rack with silent nodes sends 1.3 seats in leaders' reports for each that moves, 0.5 in the leavers' erasures, and 0.2 in followers'. That is near the least that this protocol allows, so we made a seat cheaper.
A placement group now has a copy of each member's slot, rows are found by a cursor, and what a report means is worked out once for each class.

That nearly halved a new leader's first reports, and took only a fifth off the later ones: see the table below.

**So the work still grows with the queues,** although most of what is left is for each shelf: about ten misses of the cache, to find its group, rows and class.
We designed rows that point at their shelf's last report, so that an equal report would cost nothing for each seat. It was not built. At the target's traffic about half of all shelves lose a seat between two reports, and a new leader would gain nothing.

The check that says "done" needed no work. It passes over the nodes, and sums that are kept up.

## Afterwards

The two benchmarks ran on a quiet machine, three times for each commit and in turn. It withheld 0.01 s of CPU in each run.

| ms, with a million queues | before | after |
|---|---|---|
| encoding the snapshot | 405 to 437 | 440 to 468 |
| decoding it | 1,046 to 1,595 | 669 to 728 |
| the leader's loop, from a drain's entry to the last member | 390 to 542 | 145 to 173 |
| its longest turn in that | 6 to 7 | 28 to 32 |
| the reports of 612,000 moves' ends | 208 to 240 | 156 to 197 |
| a new leader's first reports | 853 to 985 | 445 to 558 |
| a later report of all queues | 307 to 361 | 226 to 270 |

The next table has single runs on the real machines, each on other hosts. The last has all of these changes. Its drain as a whole did not end in time, because of a starved node that stayed.

| s | before | a later run | the last |
|---|---|---|---|
| a bare round trip, ms | 31 | 19 | 19 |
| the drain's entry | 0.7 | 0.5 | 0.4 |
| the plan is made | 0.9 | 1.0 | 0.7 |
| it is committed | 2.6 | by 1.5 | by 1.3 |
| the hung newcomer's share is planned again | 3.0 | 1.8 | 1.3 |
| the silent nodes are marked down | 2.3 | 1.5 to 1.7 | 1.9 to 2.0 |
| the metadata's own copy has moved | 10.5 | no voter left | between 3.9 and 4.5 |

**That copy is still ten times its roofline, and beyond the 3 s.** The last run's stages were not traced. Decoding takes about 1.5 s on those machines, and its bytes about 1 s at the rate of one stream.

## What stands in the way

- **The first move begins about 1 s after the command.** In the middle run above the preview took 0.3 s, the drain's entry 0.1, the plan 0.45 and its first entry 0.2. The preview and the plan are each one goroutine that visits all 22,000 groups several times, and mostly waits for memory.
  The plan could begin from the preview's result. By the profile that saves 0.2 s, and needs a second plan afterwards, so it was not built.
- **The leader's loop has about 3.5 s of work in such a drain,** on the real machines, where memory is slow: 1.7 s of reports, 0.7 of entries, 0.4 of decoding and 0.35 of statuses. In the second run it learnt of the last moves a second late.
  Only taking reports on several cores would halve that. Groups are independent, but the sums and the roster are shared.
- **A leader that dies with its rack costs over 2 s.** The drain cannot be ordered until its successor has every node's report and has marked the silent ones down, since the order rests on a preview.
  One that hands over costs the intake of all reports, in which status is silent. Neither was timed at full size after these changes.
- **Decoding** is one goroutine for the records, and then one for the bindings. It waits mostly for memory.
- **If only the newcomers' rack will do,** the metadata's copy may still go to the one that hangs, and start over a second later.

[Four tests](test-changes/metadata-speed-for-v0.8.0.md) have changed with this.
