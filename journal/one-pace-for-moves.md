# One pace for moves

**Problem.** At [full size](where-the-time-goes.md) a rack took 11.7 s, while leaders had moves waiting and used a fifth of their cores. On one machine a drain of 100,000 queues had eight times the steady p99.
So the pace was too slow in one place, and too fast in the other.

## How we looked

A temporary build logged each move's turn, steps and end, each confirm, each turn over 3 ms with its largest parts, each slow sync and each collection.
A script laid those out in fifths of a second, and charged each of the slowest 1.4% of the confirms to whatever covered a third of its wait.
`go test ./internal/server/core -run TimeOfAReplacement -cost=40000 -v` plays the main job on 28 simulated nodes with round trips of 16 ms, where computing is free.

- **The steps are not the limit.** The simulated rack took 0.94 s, and 1.5 s with two silent leavers and a hung newcomer.
- **On real machines the single queues sat at the least rate,** of 20 a second for a cell. On twelve machines 5,000 of them took 8.8 s. The mean confirm had risen by over 30% for other reasons: one machine was dead, another sent its clients away, and one publisher was seconds behind.
- **Our first reading of the full-size run was wrong.** We took its rising rate for a ramp, and its late steps for waits between steps. But only the start of a move waits. Status counts a placement group as moved when its last queue has, so a constant rate of single queues shows as a rising one.
- **On one machine the pain was in the first 0.4 s,** when all shelves went at their own fixed pace. The feedback then cut the single queues, which had not caused it, and took 1.4 s to recover.

## The designs

All figures are single runs on a 32-core machine with `--set steady=4s --set settle=0s` and the logging build, which costs a little. `100k-drain-rack` had `idle=3s`, and the dense scenarios a warm-up of 12 or 15 s.
The designs did not run in turn, and other work landed between them, so trust only large differences. "Withheld" is the CPU that the host kept from the run, against what the run got. No run broke a promise.

| design | scenario | done, s | p99; steady p99, ms | withheld |
|---|---|---|---|---|
| 0. Shelves at a fixed pace, and single queues by the mean confirm | `drain-rack` | 2.36 | 40; 16 | 1% |
| | `drain-rack-dead`, for queues with a majority | 3.60 | 27; 12 | 2% |
| | `100k-drain-rack` | 2.97 | 127; 15 | 0% |
| 0, with single queues fixed at 100 a second for a node | `drain-rack` | 1.96 | 38; 10 | 1% |
| 0, at 400 | `drain-rack` | 0.86 | 65; 15 | 1% |
| 0, at 200 | `100k-drain-rack` | 2.71 | 477; 15 | 2% |
| 1. One rate, by as much of the mean as loops and disks explain | `drain-rack` | 3.30 | 41; 21 | 17% |
| | the same, starting twice as fast | 2.30 | 22; 13 | 5% |
| | `drain-rack-dead` | 2.71 | 21; 14 | 2% |
| | `100k-drain-rack` | 7.51 | 125; 16 | 5% |
| | `dense-drain-churn` | 6.16 | 35; 12 | 0% |
| | twelve real machines, 126,000 copies, a dead leaver, 60,000 messages a second | 3.43 | 422 with elections; 97 | |
| 2. One rate, by late confirms, with records put off | `drain-rack` | 2.94 | 125; 56 | 125% |
| | the same, starting twice as fast | 1.77 | 49; 27 | 39% |
| | `drain-rack-dead` | 13.5 | 3,441; 2,966 | 96% |
| | `100k-drain-rack` | 20.6 | 17,170; 1,204 | 53% |
| | `dense-drain-churn` | 3.37 | 54; 12 | 4% |
| | `dense-drain-restart` | 11.2 | 496; 30 | 27% |

**Design 2 is in the product.** Its one series was spoilt by the host, apart from `dense-drain-churn`. There the brokers' own p99 was 11 to 23 ms in each 0.3 s, against 8 before.
The lab's 54 ms are for whole seconds, which take in the leaver's erasing and the lab's own listing. We did not separate those.

**Design 1 lost** ([its patch](one-pace-for-moves-strain.patch)). Each node told the pool how much its loop and its syncs had slowed, and moves answered only for that.
It served the real machines, but there a higher start does as much, with less machinery. And it showed that the mean is the wrong measure: in the dense run the mean was up by 25 to 30%, which held the rate down, while the p99 was where it had been.

| change | what it gained by itself |
|---|---|
| The start and the least rate grow with the usual confirm | In the model of a cluster with confirms of 70 ms that triple, 7.2 s became 3.2, and under 2 with the last figures. |
| The same with the usual confirm as it is learnt in mid-drain | That feeds on itself, since slow confirms would raise the least rate. Only the value from before the drain counts. |
| A least rate of 50 a second for every node | It overran the model's clusters that bear less, and was dropped. |
| Late confirms, and 2.5 times the tolerance for the mean | With the records that are put off, `dense-drain-churn` went from 6.16 to 3.37 s. |
| Moves that only even out count for an eighth in a node's share | In the model, a drain beside as many of those took 2.46 s, and now under 2.06, which is the test's bound. The ideal is 1.2. |
| Small copies get their new records late, and seats are passed over without a look-up | A record cost 13 µs, and a look at its leader 25, for every awake copy at once. In a profile of three nodes the two went from 0.44 to 0.28 s, on a noisy machine. The effect on the p99 was not measured alone. |

**The price:** where clients feel shelves, a drain is now slower than with their fixed pace. `dense-drain-churn` took 1.8 s at 3.7 times the steady p99, and 20,000 backlogs of 100 KB went from 4.3 s at 2.7 times to 8.2 s at 1.9.
We chose so because a time counts only if the p99 holds. `drover moves pace urgent` makes the other trade.

## At full size, the metadata's leader was the limit

The first full-size run of design 2 (`97ca09e6`, five cells, 100,000 messages a second) took **22.1 s**, against 11.7 before. The pace was the first suspect. But half of the leaders had finished after 5.7 s, and the live leavers were empty after 12.1 s.
At that moment status still counted 292,000 of 499,000 copies as left, and it named a hung newcomer for 8 s after the plan that had replaced it. So the metadata's leader was seconds behind the nodes' reports, and caught up at 51,000 copies a second.

- **A turn took only 160 seats.** A shelf's report was weighed at sixteen times its bytes, which is right for a follower's three bytes a seat. A leader's has about 25. Simulated turns take no time, so no simulation had shown it.
  A seat is now counted as such, which gives about 1,600 in a turn, and four times as many once reports have waited for 250 ms. The ceiling of 65,000 a second in the earlier run probably had the same cause, so our second reading of that run was incomplete too.
- **A plan that only evened out came first.** The newcomers left maintenance 0.3 s before the drain. That plan's 7,142 placements took 1.1 s to commit, and the drain's plan then changed 7,272. Such a plan is now dropped when a drain begins.
- **The leavers' cells waited for the scheduler for a third of their time,** probably near the least rate of 87 steps a second. Shelves alone had gone at over 500 in the earlier run, with no worse p99. At confirms of 35 ms the start is now 400, and the least rate 200.

These three were found by reading that run's figures and the code. None was measured by itself on real machines.

With all three, one run of `99d5c032` took **9.56 s**, verified on every node, and staying clients' p99 went from 197 to 253 ms. **The target of 5 s is still missed.**
Nine of ten receivers had their copies after 3.4 s, and the median leader had finished after 3.3. Status counted the last copy after 7.9 s, and the leavers were empty after 7.7 to 9.4.
The leavers' moves waited for the scheduler for a quarter of that time, and status still named the hung newcomer after 4.8 s, so the metadata's leader was probably still behind. [A later trace](the-end-of-a-drain.md) shows that it was.
The next things to try are fewer reports for each seat of a moving shelf, and a trace of the leavers' rates.

## In turn with the code before

This is one run each of `3ab8743b` and `137a47f5`, in turn, with the same lab and without the logging, on a host that withheld under 1%. The later commit has all other work of that time too.

| | before: done, s | p99; steady, ms | after: done, s | p99; steady, ms |
|---|---|---|---|---|
| `drain-rack` | 2.64 | 30; 10.3 | 1.60 | 21; 10.0 |
| `drain-rack-dead`, for queues with a majority | 2.59 | 20; 10.4 | 2.48 | 17; 10.6 |
| its longest stall of a queue whose leader lives | | 274 | | 43 |
| `100k-drain-rack`, with `idle=3s` | 2.85 | 99; 12.1 | **4.00** | 89; 13.5 |

**With 100,000 queues the drain is slower, and hardly less felt.** Its steady load took 18.2 cores where it had taken 15.9, which leaves about half as much to spare. We did not trace that, nor what those slow confirms waited for.

## What the slow confirms wait for

On one machine, long turns cover 60 to 90% of them, and handovers 2 to 35%. Waking covers under 3%. The turns are mostly long because the thread was not running: their largest part is as often a write to a socket as any work of a move.
The brokers never get more than 20 to 22 of the 32 cores, and use 15 to 17 before the drain. On a slow network with cores to spare, nearly all are handovers, which close a queue for about eight one-way trips, and the p99 rises by 1 to 5%.

## The tail

A queue that is saturated over a network of 26 ms was drained in simulation, with each member in turn slow, capped or dead. On sound nodes it takes 1.5 to 2.9 s with 55 MB. Two things took longer, and are mended.

- **A follower kept no log.** After an election or an early handover, a member that was a moment behind needed a snapshot, and did not count until it had fetched the bodies. A busy follower with a backlog now keeps its last second or two.
  Our first form kept that on a nearly full disk too. It changed a scene of full disks, so the bound now follows the free room.
- **A learner that lost ground** was given the time that another would need for the whole backlog, although it could never be ready. It is now named after 4 s. With 393 MiB, that went from 7.1 s to under 6 after its fetch had ended.

We could not show that either was the 15 s of the full-size run. That queue's consumer was capped by its prefetch, so it probably had a backlog of many hundred MB, which simply had to be fetched.

If the only possible target is slower than the queue, the drain does not end while the load lasts, and status names the target. We did not slow the publishers for it, since the copy would fall behind again as a voter.

**A dead leaver beside a very slow member.** With round trips of 1 s the drain takes 27 s. From 2 s on, the failure detector counts that one member as down, so the queues have no majority. Status names both nodes, and the drain ends within a round trip and 2 s of the link's recovery.
That is unchanged, and now has a test. At 10 s an election and four changes need over a minute in any case.

## What is missed

| row | where it stands | roofline, and what is in the way |
|---|---|---|
| `drain-rack`, `drain-rack-dead`: 1.5 s at 1.3 times | 1.6 s at 2.1 times, and 2.5 s at 1.6 times | The moves take 3.7 s of CPU, and clients feel more than about 2 spare cores. So that is 1.9 s, and 0.3 s for the command, the plan and the end. At 0.86 s the p99 was 4.4 times. Two thirds of the queues move singly, at 0.7 ms each. |
| `100k-drain-rack`: 1.5 s at 1.5 times | 4.0 s at 6.6 times | It takes 11 s of CPU, so 2.5 s with every spare core, and over 5 s unfelt. Half is the boarding of queues that have just carried a message. |
| `dense-drain-churn`: 3 s at twice | 3.4 s; see above | 6 s of CPU on six loops. Three seconds take a third of each. |
| `million`: 5 s at twice | not run on one machine; 9.6 s at 1.3 times on 56 | On the simulated network the steps take 1.5 s. |
| 10 µs to move an idle copy | 46 µs in `CostOfAMove` at 67 seats to a shelf, on a loaded machine | A shelf's 1.3 ms are 19 µs of that. The profile is flat. It needs groups of several hundred, and fewer look-ups for each seat. |
| a stall of 0.2 s for queues whose leader lives | met in one run of `drain-rack-dead`, with 0.04 s; 0.18 to 0.34 s in simulation, at round trips of 16 ms; not timed on dense nodes | Without silent nodes the longest wait there is 0.2 s, and is a handover. |

- **A restart in mid-drain** is planned around after half a second, since it looks like a death. Each waiting move with that node then replaces two copies, and evening out later brings them back.
  With 24,000 queues, 19,700 copies moved in place of 12,000, and most awake queues went singly while the node started. The next thing to try is that a node which returns takes back the moves that have not begun.
- **Silent nodes cost 0.55 s** in simulation. Dead leaders need the detector's 0.75 s, and the hung newcomer's share is planned again at that same moment. So asking the targets before the first plan would gain nothing.
  A shorter patience for leavers would gain only if they die at the very moment of the drain, and was not built.
- **If the metadata's leader is a leaver,** its successor plans and answers status only once all nodes have reported or are marked down. That took the simulated drain with silent nodes from 1.5 to 2.3 s, and the full-size one 5 s.
  Handing over last would put the same wait at the end. A status that answers sooner would have wrong counts. The cure is a successor that has the reports beforehand, which was not built.
