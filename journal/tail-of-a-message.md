# What the slowest messages wait for

A drain counts only if clients' p99 holds, and it did not hold even at rest. [The last run](cost-of-a-message.md) of `cell-dense` had a p99 of 93 ms, where it had had 22 before shelves. The targets are 10 ms, and 15 in the worst 5 s.

**They are still missed.** In `cell` the worst 5 s are about half as bad as they were, `cell-dense` has not been timed since, and the CPU for a message has hardly changed.

Times are from a 32-core virtual machine, three runs each, with several clusters side by side on cores of their own. The host withheld under 4 s of CPU in each run, of 560 to 870 s.

## Boarding was the wrong suspect

We took the 93 ms for the work of lukewarm queues that board a shelf after 5 s and wake again. A fixed wait of 60 s would have kept every new queue off its shelf for a minute, so it was not built.
Instead a queue now waits for eight times its longest recent pause, up to three minutes (`queuehost/rhythm.go`). Pauses are by the queue's own clock, so they include the time on a shelf, and nothing more is stored.
A queue without messages, or with one in ten minutes, still boards after 5 s, and any queue boards for a move after 1 s.

| on disk, for 25 s | fixed waits of 5 and 30 s | by rhythm |
|---|---|---|
| `cell-dense`: p99, ms | 26, 36, 27 | 26, 47, 26 |
| its worst 5 s | 51, 133, 87 | 53, 74, 75 (one collection only) |
| its µs for a message | 319, 345, 311 | 314, 337, 301 |
| `cell`: p99 | 34, 38, 30 | 36, 28, 25 |
| its µs | 324, 336, 295 | 297, 325, 299 |
| its turns over 4 ms | 327, 353, 216 | 155, 232, 153 |

**The 93 ms did not come back on either side,** so that single run was most likely disturbed. The rhythm saves 2 to 3% of the CPU and two fifths of `cell`'s long turns, and no p99 that shows. We kept it because its gain grows with the length of a run:
in the first minute most of these queues still wake once.

A wake was not made cheaper. A profile has it at about 30 µs on each member, and it adds no sync or round trip. The first publish to a sleeping queue has still not been timed by itself.

## The collection

An execution trace, with a region for each turn, showed two ways in which a collection slows the loop. Waiting for a processor, which we had expected, was under 1 ms at the 99th percentile.

- **The loop had to mark.** Go starts a collection just in time, and charges each allocation a share of the marking. A log's chunk or a shelf's offer then cost 12 to 46 ms in one turn.
  A busy node now calls for its collections itself, and sets Go's own goal further off. A trace of the same load then showed no marking on the loop. An earlier prototype of this gained nothing, probably because long chores hid it then.
- **Each write of a pointer goes through a barrier,** which looks both objects up and so misses the cache. Both decoders shortened a slice for every field, and were the barrier's largest callers. They now advance an index.

| `cell`, in memory, for 30 s with 4 to 6 collections | neither | the index | the index and early collections |
|---|---|---|---|
| p99, ms | 31, 42, 30 | 31, 38, 18 | 28, 23, 24 |
| worst 5 s | 56, 102, 57 | 41, 72, 20 | 34, 30, 32 |
| slowest confirm | 132, 176, 128 | 65, 120, 46 | 64, 51, 70 |
| turns over 16 ms | 6, 7, 2 | 3, 4, 4 | 0, 0, 1 |
| µs for a message | 322, 309, 297 | 319, 302, 286 | 326, 303, 295 |
| MiB resident, in all | 1,891, 1,862, 1,843 | 1,857, 2,035, 1,809 | 1,848, 1,945, 1,928 |

Early collections were not timed without the index. On 13 cores, `saturate-1000-queues` confirmed 238, 242 and 283 thousand a second without them, and 229, 248 and 249 with them. So they may cost a few percent there.
Go's older collector (`GOEXPERIMENT=nogreenteagc`) was worse, with 42 to 45 ms in the worst 5 s and 295 to 335 ms of CPU for a collection, against 230 to 270.

## A broadcast

One message to 50,000 queues held up other publishers for over half a second. [The earlier guess](lean-sessions.md#a-broadcast-to-50000-queues) was a lack of CPU. But no stage of a message took longer than 60 ms, so they were waiting before the first.
**It was the brake.** A broadcast is charged 10 µs for each queue, and its whole vhost waited on that node until the debt was forgiven. A publish that adds no work now passes: one by a queue's name, or one whose walk ends within 200 steps and five queues.
That still leaves out transactions, messages with CC, and users with topic permissions.

The first three rows are from four crowded cores, and not in turn. Each has the changes above it.

| | the broadcast, s | others' p99; worst 5 s, ms | p99 of a loop's wait, ms |
|---|---|---|---|
| before | 8.9, 8.7, 9.1 | 285, 223, 250; 598, 569, 614 | 29 |
| A node with a copy does not ask the metadata where it is, which saves 50,000 questions. A sender's patience follows its loop's lag | 7.7, 7.2, 8.2 | 177, 151, 211; 528, 477, 569 | 13 to 15 |
| Free publishes pass the brake | 7.0 | 70; 117 | 12 |
| the same on eight quiet cores | 6.1, 5.5, 4.6 | 44, 39, 29; 86, 129, 54 | |

The targets are 5 s and 50 ms. The gateway still hands the message to all 50,000 sessions in one turn of 90 to 140 ms, and that is the worst 5 s. The floor is 50,000 times the 100 µs that a wake and an entry cost each node, so 5 s on three nodes of one cell.

## A saturated log was read twice

In `saturate-1000-queues` nearly every segment was read again and checksummed, to copy up to a sixth of it. We guessed that a few small records kept them. It was bodies that were on their way when their queue wrote a checkpoint.
They were acked milliseconds later, but only the next checkpoint says so, and that came a few segments after the copying. The age for copying now rises twice as fast as the age for checkpoints.
A log with over 256 busy streams and 4 GiB free then keeps up to six more segments, of 16 MiB each.

| in turn, in memory, on four crowded cores | before | after |
|---|---|---|
| thousands a second | 79, 85, 92 | 84, 94, 101 |
| µs for a message | 40.3, 36.5, 34.4 | 35.6, 32.7, 29.9 |
| the reading's share of a profile, in single runs | 5.2% | 1.7% |

The machine grew quieter during those runs, which favours the second of each pair, so the profile's 3.5% is the surer figure. It was not timed on a quiet machine.

## In turn with v0.5.0

These are runs of `99d5c032`, with everybody's changes, on disk and with all 32 cores. The steady period was 7 s. The host withheld 2 to 7 s of CPU in each, of about 560.

| | v0.5.0 | now | target |
|---|---|---|---|
| `saturate-1000-queues`: thousands a second | 380, 395, 388 | 388, 409, 407 | 1.3 times; it is 1.05 |
| its µs for a message | 55.5, 53.3, 54.0 | 54.3, 51.3, 51.1 | 0.7 times; it is 0.95 |
| `replace-busy`: p99 before, ms | 47, 49, 61 | 44, 51, 53 | 15 |
| its worst 5 s in the move | 87, 76, 78 | **98, 98, 92** | 30 |
| its seconds | 4.0, 3.4, 3.4 | 1.6, 1.4, 1.4 | |

So the earlier single run's 1.13 times was not borne out. The move takes under half the time, and its p99 is a quarter higher.

## The rows that are missed

| row | now | target | floor | what is in the way |
|---|---|---|---|---|
| `cell`: p99; worst 5 s | 23 to 28; 30 to 34 ms | 10; 15 | 4 | Some node is collecting for about 4% of the time, by the CPU that a collection takes. The barrier then still takes about a sixth of a loop that is 70% busy without it. A quarter of that is the clearing of Raft's messages, and the rest has no caller over 4%. On a disk that six nodes shared, a sync's own p99 was 7 to 14 ms. |
| CPU for a message | 295 to 326 µs | 190 | 61 | A quarter is in the kernel. Outside the runtime no function has over 1.1%, and most of those are one miss of the cache. Reports and the steward's chores are about 6%. Nothing was tried beyond the above. |
| garbage | 9.6 to 9.9 KB | 6 | 0 | Four copies of the body are 40% of it, and the log's cache 13%. Less garbage makes collections rarer, but the worst 5 s would still hold one, so this was not attempted. |
| `saturate-1000-queues` | 1.05 times v0.5.0, at 0.95 of its CPU | 1.3; 0.7 | 7 µs | On four cores and in memory, the kernel, copies, checksums and ciphers are 44% of about 30 µs. Large frames and the log's chunks are 62% of its 11 KB of garbage. |
| `replace-busy` | 51; 98 ms | 15; 30 | not computed | It was not profiled, and nothing was tried. |
| quiet clients under overload | not timed again | 250 ms | | See [the door](the-door.md). |
| transactions | 0.71 of v0.4.0 | | 0.75 | A commit is four entries in a row where it was three, [so that it fails closed](commits-fail-closed.md). Only [a second kind of receipt](atomic-commits.md) would save one. It was not built. |
| order by key | 0.6 of a plain queue, when last timed | 0.7 | not computed | A busy key gets one message in a round trip, so its backlog is read from the log again. Those reads are 5% of a profile, and small entries 7%. Nothing was tried. |

The cancel of a reply queue and an autoscaler's pattern had been mended before, in `d8695322` and `82c3b6c5`.

## Two tests that had failed once

- **`TestNoTurnGrowsWithTheNumberOfQueues`** allows a function four times the CPU beside 12,000 queues that it takes beside 1,500. The shelver's pass takes 2.0 to 2.4 times as much, since only the larger cluster merges full shelves.
  All small runs came before all large ones, and this machine's speed changes twofold within a minute, so that margin could be used up. The runs now alternate. The failure's own output was not kept, so this cause is inferred.
  Reading the pass also showed that a placement group with over 3,000 awake leaders on a node used up each turn before any boarded. Its walk is now charged after the boarding.
- **`TestKeys`** holds a queue's last message to the five minutes that a cluster has to settle. A key's messages go one at a time, and each failure pauses it for 1 to 3 s, so three keys with a long backlog need minutes by the queue's own settings.
  In 200 seeds the slowest came to rest after 103 s. We found no fault of the product, and left the test as it is.
