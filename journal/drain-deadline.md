# One deadline for a drain

**The first design below lost, and [the second](#the-second-design-one-rate-found-from-confirms) is in the product.** The first's code is on the branches `old-drain` and `drain-cautious`.
Its cheaper records and reports were merged.

**Problem.** With 12,000 queues on 48 nodes, a move took 52 ms and first waited 635 ms for its turn. Every node paced itself by its own commit times, and
nearly all fell to their least rate. Departing nodes lead 2.5 times as many moves as the others. So the others hurried for a second, which clients felt,
and then the departing ones went on alone for two more.

All figures are from `scenarios/drain-rack.yaml` on a quiet 32-core machine, with 5 s of steady load first, and are single runs unless several are given.
"p99" is that of the staying nodes' clients in the worst 5 s. No run had a violation. The brokers use 17 cores under steady load and never got more than 21 or 22, so there are about four to spare.

## The first design

The metadata's leader keeps one level for the cluster, by the same rule as a node's, from the commit times that come with every report. It counts the moves that it
has placed, takes off what should have started at that level, and stamps the time that is left on every update of the feed. A node starts its own moves evenly over that time.
This needs no timer and no further message, because settlements keep updates flowing throughout a drain.

| option | why not |
|---|---|
| A deadline from the spare cores that nodes report | Nodes that share a machine would each count the same cores, and the scarce thing may be a disk or a link. Clients' delay covers all three. |
| Each node weighs its moves by its share, and keeps its own level | A departing node gives up its busy queues first. It then has no signal, and would go at the highest rate. |
| The time left is that for all moves still pending | Blocked moves would keep the deadline a fixed time ahead, and the last of the others would never be due. |
| The leader commits placements at the pace | A gentle drain would have no complete plan for minutes, and could not say which queues have nowhere to go. |

## What each change gains

| | done, s | p99, ms | steady p99, ms |
|---|---|---|---|
| before | 3.00, 3.00, 2.58 | 120, 62, 58 | 12.5, 10.8, 10.6 |
| [the collector's allowance](drain-collector.md), cheap status, and events in place of timers | 2.83 | 56 | 11.1 |
| and one deadline, whose level began at 1 and stayed above 0.5 | 1.78 | 85 | 11.4 |
| and records that are encoded once, with fewer reports | 1.73; 3.89 while the host took back a tenth of the CPU | 66; 195 | 12.6; 35.3 |

So the deadline by itself takes a third off the time, at about the same p99. The first three were not measured one by one.

**Records.** In a drain of 30,000 queues, 1.25 s of the 2.76 s that the metadata leader's loop worked went on encoding records, eight times for each move. They are now encoded twice.
We did not send changes of placement as deltas. After a recovery of the metadata a node can hold a record of the same revision and other content, which a whole record mends and a delta does not.

## What did not help

| | done, s | p99, ms |
|---|---|---|
| 600 placements in an entry, and not 150 | 1.47 | 135 |
| the same, and no gap between a link's frames | 1.41 | 210 |
| 400 in an entry with cheap records, at a fixed level of 1 | 1.59 | 483 |
| 150 in an entry with cheap records, and no gap | 1.65 | 72 |

**We had expected larger entries to be a plain gain.** They save 0.3 s, and the p99 was higher in each run. Entries stay at 150.

## The rate sets the p99

| fixed level | moves a second | done, s | p99 over steady | mean commit time over its usual value |
|---|---|---|---|---|
| 0.1 | 960 | 6.8 | 1.6 | 1.8 at first, and 1.05 once the plan was committed |
| 0.25 | 2,400 | 3.1 | 3.1 | 2.0, on a busy host |
| 0.3 | 2,880 | 2.6 | 3.6 | 1.9, and then 1.45 |
| 1, falling to 0.5 | 4,800 | 1.7 | 5.1 | 2.0 to 2.9 |

**On this machine no pace gives both 1.5 s and 1.5 times the steady p99.** That takes 5,000 moves a second, and clients feel 2,400. A move must cost about a quarter of today's CPU,
which needs placement groups and dormant copies.

With 100,000 queues one profiled run took 21.8 s, with a p99 of 709 ms against 18.9. The floor asks for 7,000 moves a second there, so the level decides nothing.
In its first 4 s the metadata's leader spent 0.96 s on collecting garbage, 0.67 on planning, 0.59 on encoding a snapshot for a new voter, 0.40 on reports and 0.38 on applied entries.

## Two trials that were not finished

**A level that begins at 0.125,** rises by 60% at each review until clients first feel it, and may fall back to 0.125. It should hold the p99 on this machine at the price of 4 to 5 s.
Its one benchmark gave no figures, because the host withheld more than half of the CPU from both builds. That benchmark was also the only one of `add-rack`, `drain-rack-dead` and `drain-rack-backlog`.

**Settling the last moves at once,** and having an empty node answer at once, saved 30 ms in one simulated drain and nothing in another. Three simulated tests then failed, so it was left out.
In the one that we traced, the planner knew a queue's size as 1.5 MiB when it had 2.1, and placed a copy where it did not fit. The move then stayed blocked for lack of room, and no plan took it back.

## What the slowest confirms wait for

We traced every turn over 2.5 ms, every sync over 3 ms and every collection on all 48 nodes, and laid the slowest 1% of the staying clients' confirms over them. A confirm was charged to whatever covered a third of its wait.
These runs had each node's own level, on a quiet 32-core machine, after 5 s of steady load.

| | done, s | p99, ms | steady p99, ms | behind the metadata leader's long turns | of the busiest queue |
|---|---|---|---|---|---|
| `drain-rack` | 3.08 | 55 | 15.4 | 92% | 86% |
| `drain-rack` | 3.19 | 79 | 15.6 | 100% | 93% |
| the same with the disks in memory | 3.10 | 87 | 7.8 | 100% | 93% |
| `add-rack` | 2.83 | 102 | 14.7 | 69% | 67% |

Three runs of `drain-rack` without the trace took 3.04, 2.98 and 3.13 s, at 110, 49 and 57 ms.

**So the tail that we had tried to cure by pacing was one loop's.** The busiest queue has 15% of the traffic, and its publisher is a client of the metadata's leader. In 1.2 s that loop had about 50 long turns that applied entries, of up to 40 ms,
and 35 that handled reports and requests, of up to 46 ms. Collections explained 2% at most, and syncs, changes of leader and the lab's own lateness nothing.
Beneath that tail the rate does matter: the median confirm rose from 7 ms to about 18 while all nodes moved at once, and to 10 while only the departing ones did.

The trace also showed a flaw that both levels share. They learn the usual delay as a running mean, which begins at the first delay seen. After a burst, such as the lab's first message to every queue, it should stay too high for many seconds.
We found that by reading, and did not measure it.

## The second design: one rate, found from confirms

[The scheduler's page](../docs/internals/scheduler.md#one-rate-for-all-moves) has the rule. It keeps the first design's aim, that all nodes finish together, and differs in these ways.

| first design | second | why |
|---|---|---|
| The controller keeps the level, counts moves, and stamps the feed | The metadata's leader only adds up what nodes say, in messages of their own | It needs no state and no stream of settlements, and does not depend on how plans are made. |
| The signal is commit time | It is confirm time at the gateways | That includes the two further hops, and the loop that the client is on. |
| A floor of 100 to 400 moves a second for a node | None but for repairs. A cluster that stays slow at a tiny rate learns that as usual | A floor is wrong by a factor of eight as soon as a move's cost changes by that much. |
| Up or down by a quarter, from a high start | In proportion to what is left of the tolerance, from a low start | The first 0.2 s at too high a rate are enough to spoil a p99. |
| The usual delay is a running mean | It is the median of five seconds | One stall teaches it nothing. |

In a model where clients slow in proportion to the rate, it takes at most a tenth and 0.5 s longer than the best fixed rate, for 6 to 120 nodes and 600 to 30,000 moves a second (`TestMovesFindTheRateThatClientsCanBearAndEndTogether`).

**Its first benchmark was mostly spoilt,** because the host withheld a fifth of the CPU. The two runs with an ordinary steady p99 were these. The second had 14 s of steady load first.

| | done, s | p99, ms | steady p99, ms |
|---|---|---|---|
| one rate | 4.34 | 42 | 22.1 |
| each node's own level | 3.10 | 34 | 13.0 |

In four more the steady p99 was 400 to 1,200 ms, and one rate took 10.8, 5.9, 10.6 and 13.3 s. A run with 100,000 queues did not end within its 100 s.
So on a machine that stalls by itself, a drain is now several times slower than on a sound one, since each stall takes the rate to its least.

A second benchmark was starved too (steady p99 of 19 to 305 ms). In it `drain-rack` took 2.8 and 10.0 s, 2.5 s with twice the tolerance, 4.6 s with no gap between frames, and 7.0 s with each node's own level.
`add-rack` took 3.2 s, `drain-rack-dead` 6.6 s, and 100,000 queues 24.4 s. Its traces of the rate led to three changes, which were not measured one by one.

- **Each confirm is clipped,** and not a node's mean. One wait for an election had made all of that node's confirms in the period count as slow.
- **The rate keeps half of its recent mean,** so a passing stall does not take it to its least.
- **A convoy is at most two periods' worth of moves.** Otherwise 48 nodes would each start 32 in the first instant.

The second has a price. When something else slows clients for good, the rate may settle at only half of what they could bear. The model then took 16.8 s for work of 9.6 s, and we widened that test's bound from 2 s over the ideal to twice the ideal.

### With placement groups and cheap moves

Single runs on a 32-core machine, after 5 s of steady load. None had a violation. In the first series the host took 3 to 15% of the CPU, and in the second at most 2%.

| series | scenario and pace | done, s | p99, ms | steady p99, ms | ratio |
|---|---|---|---|---|---|
| first | `drain-rack` | 5.06, 8.64, 5.12 | 36, 26, 20 | 16.3, 11.6, 13.6 | 2.2, 2.3, 1.4 |
| | the same, with no gap between frames | 3.46 | 30 | 57 | |
| | the same, with each node's own level | 1.67 | 62 | 39 | |
| | `add-rack`; `drain-rack-dead` | 1.86; 3.04 | 43; 68 | 45; 44 | |
| | `100k-drain-rack` | not within the run's 70 s | | | |
| second | `drain-rack` | 2.91, 4.34, 2.44 | 22.3, 20.5, 20.5 | 12.1, 12.9, 10.9 | 1.8, 1.6, 1.9 |
| | the same, with each node's own level | 1.65 | 23.9 | 11.6 | 2.1 |
| | `add-rack` | 6.45 | 14.8 | 10.2 | 1.45 |
| | `drain-rack-dead`, for queues with a majority | 2.67 | 19.7 | 10.4 | 1.9 |
| | `100k-drain-rack` | 13.0 | 62.5 | 18.4 | 3.4 |

The first series found a bug. Once the usual delay had been learnt afresh at the least rate, it could never be learnt again, so the rate could stay there for good.
The second series learnt afresh whenever the rate stayed under its first. In the model that overran clusters which cannot bear their first rate, so the product does it only near the least rate. That last form was not run on this machine.

**The aim of 1.5 s at 1.5 times is missed, and at 12,000 queues one rate is slower than each node's own level, for a p99 that is only a little better.** We kept it because a time counts only if the p99 holds, and because the old floors ignore what a move costs.
After its first 0.2 s, the quickest of its drains had a median confirm of 8 ms and a p99 of 14 to 19 ms in each fifth of a second. Under each node's level those were 8 to 11 and 18 to 26. `drover moves pace urgent` makes the other trade.

What the traces show is left:

- **The first 0.2 s have a p99 of 30 to 50 ms at any pace.** The metadata leader has turns of up to 12 ms then, and 37 to 60% of a drain's slowest 1% still wait for that loop. The lab also scraped every node twice in that instant.
  It now scrapes once, spread over 0.2 s. That was not measured.
- **Clients bear 3,000 to 5,000 moves a second on this machine,** with 12,000 queues and with 100,000. Their mean wait is then 30% longer. A drain of 1.5 s needs about 5,000 from the start.
- **A straggler.** In the run of 4.34 s all moves but one were done after about 2.7 s, and that one stayed pending. One run of 5.1 s was also quiet for its second half. A smaller run showed one such queue: a busy one, on its desired nodes and with its desired leader.
  A queue that leaves a placement group after its own move, but before the group has settled, was settled only by its next report, which a busy queue sends after 3 s. It is now settled at once.
  A test shows that bug. That it caused those two runs, or `add-rack`'s 6.45 s, is our inference.
- With 100,000 queues, 30% of the slowest 1% were sent late by the lab itself.

### `f1e36c27` against `4debcfc`

This has the pace's last form, the spread scrape and the mended settlement, together with everything else in that commit. The builds ran in turn on a quiet 32-core machine, both under the newer lab,
with `--set steady=5s --set settle=0s`. No run had a violation.

| | done, s | p99, ms | steady p99, ms | ratio | steady cores |
|---|---|---|---|---|---|
| `drain-rack`, `4debcfc` | 3.05, 2.81, 2.94 | 96, 59, 63 | 11.7, 13.2, 11.6 | 8.2, 4.5, 5.4 | 16.7, 17.0, 16.7 |
| `drain-rack` | 2.62, 2.28, 2.39 | 17.2, 15.9, 14.7 | 10.4, 9.6, 9.5 | 1.65, 1.65, 1.54 | 14.3, 14.3, 13.9 |
| `add-rack` | 3.57, 3.37 | 15.6, 14.3 | 10.5, 9.5 | 1.48, 1.51 | 14.4, 14.4 |
| `drain-rack-dead`, for queues with a majority | 2.80 | 14.8 | 9.0 | 1.65 | 13.8 |

The p99 is near its aim, and the time is not. `add-rack` is slower than the [2.8 s of `4debcfc`](figures-after-the-release.md).
