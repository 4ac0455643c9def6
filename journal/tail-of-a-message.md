# What the slowest messages wait for

A drain counts only if clients' p99 holds, and it did not hold even at rest. [The last run](cost-of-a-message.md) of `cell-dense` had a p99 of 93 ms, where it had had 22 before shelves. The targets are 10 ms, and 15 in the worst 5 s.

**They are still missed.** [The last table](#every-row-of-the-targets) has every row, with its roofline. In `cell` the worst 5 s are about half as bad as they were, `cell-dense` has not been timed since, and the CPU for a message has hardly changed.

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

## The steady cores of `100k-drain-rack`

It used 19 cores before its drain, where `89700a8e` had used 16. Three runs in turn gave 17.9, 17.4 and 18.3 against 17.2, 15.5 and 16.6, with 88 allocations for a message against 56.
The host withheld 6 to 73 s of CPU from the former, and 20 to 319 s from the latter. Turns, syncs and writes were as many on both sides, and so was their cost.

We suspected the trunks' layer and the early collections. But the profiles differed by boarding, wakes and their reports. **The scenario's steady period is not steady.**
The lab passes a message through every queue, and measures from 2 s after that. The queues now board in just those seconds, and each wakes once more, until it has a rhythm. `89700a8e` waited 30 s before it boarded them, and then went on boarding and waking for ever.

| cores, in each 7 s of the load | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | KB for a message, at the end |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `89700a8e` | 17.0 | 16.8 | 16.8 | 18.1 | 18.0 | 18.3 | 18.5 | 18.4 | 18.1 | 18.4 | 19.2 |
| now | 19.3 | 19.2 | 19.0 | 19.0 | 18.3 | 17.8 | 18.1 | 17.5 | 16.8 | **16.8** | **10.5** |

That is one run each, with `--set warm_up=66s`, and the host withheld about a tenth of the CPU from both. Six nodes on four cores had the same shape, and ended at 2.24 and 2.06.

So the cost has moved to the first minute, and after it a node uses less than before. **We did not take the first minute's two cores back.** That would mean keeping new queues off their shelves, which makes a drain in that minute slower.
v0.5.0, which has no shelves, was not run for so long.

## What was cheap in `cell`

Little. In a profile on four crowded cores, at 6,000 messages a second, no function of ours had over 2%. Wakes, boarding, checkpoints and reports were a tenth of the CPU, and about a quarter of the garbage. Much of that is the first minute again.
Three buffers now get their size at once, or are kept. In single profiles of 940 and 1,090 MB:

| | before | after |
|---|---|---|
| the scrub's reading of catalogs | 49 MB | none |
| the heads of checkpoints | 36 MB | 20 MB |
| the readings of a clock | 12 MB | 12 MB; it saves only allocations |

No total shows that gain, since runs differ by more. A leader whose commits have been slow also stamps nearly every entry with its clock, because the length of its lease then changes each millisecond. That was a quarter of the allocations under overload, and was left.

## Transactions

A profile of 64 workers had 9% of its time in the metadata. Each transaction that names a queue [asked about it](bugs/commit-fails-for-a-queue-deleted-long-before.md), and that cost had never been measured.
We first took two costs out altogether, to see the most that each could give. These are jobs a second, in turn, in memory, on four crowded cores:

| | 1 worker | 64 workers |
|---|---|---|
| as it was | 335, 455, 461 | 4,178, 5,402, 5,666 |
| no question to the metadata | 414, 439, 482 | 6,371, 6,724, 7,261 |
| no entry that only frees results | 384, 427, 473 | 4,851, 5,265, 5,986 |

So the freeing is not worth its risk. A node's transactions now share their questions: while one is open, all later ones wait for the next.
My first design let them share the open one. Its answer can be from before their publishes, which brings back that bug for the length of one trip. `TestAnEarlierQuestionIsNotTakenForTheStateThatAPublishMet` fails with it.
The price is that a shared answer can take two round trips, so the needless refusal begins when the metadata takes a quarter of a second, and not a half.

| `BenchmarkCommits`, in turn, on disk and 32 cores | a question each | shared |
|---|---|---|
| 64 workers | 2,657, 4,646, 4,922 | 5,099, 4,131, 4,379 |
| 512 workers | 6,946, 7,490, 7,916 | 9,718, 8,818, 9,229 |

The host withheld 15 s of CPU from the first run without sharing. **It gains a fifth where the nodes are short of CPU, and nothing that shows with 64 workers,** who wait for their four entries.

## Order by key

With one message of a key at a time, and a skew of 0.8, a message cost 35.8 µs on four cores, against a plain queue's 20.1. The profile has no single cause:

| part | share of 35.8 µs | what it would take |
|---|---|---|
| the table of keys, and parking, on three copies | about 10% | nothing: it is the feature |
| reading parked bodies from the log again | 6% | lines for more keys, and sooner. That is replicated state |
| checkpoints, which encode every parked message | 4% | the same |
| copying parked bodies forward in the log | 4% | the same |
| cutting batches into small entries | 4%, and their share of Raft and the log | the same, after which entries could be large |

The last four have one cause, which is that a busy key's backlog stays in the log. Without them the ratio would be about 0.7. That is a new rule of the queue's state, and was not built.

## Every row of the targets

Rows with a star are from three runs in turn with v0.5.0, of `b27e270c` before it was rebased. `cell` had 12 cores and the disk, for 22 s after 10 s of warming up. The saturated ones had 12 other cores meanwhile, in memory, for 5 s.
The host withheld under 1 s of CPU in each. One run of `cell` held only two collections, where three are required. The other rows are from the entries that they name, and were not timed again.

| row | v0.5.0 | now | target | roofline | what was tried, and what is in the way |
|---|---|---|---|---|---|
| `cell-dense`: p99; worst 5 s, ms | 123; 133 | 26 to 47; 53 to 75. **Missed** | 10; 15 | 4, by a bare program. A sync's own p99 on the shared disk is 7 to 14 | Shelves, short chores, paced rounds and [the rest](cost-of-a-message.md#what-each-change-gained-by-itself); then rhythms. Early collections and the decoders' index came after this figure. Some node collects for 4% of the time, and the barrier then takes a sixth of a loop that is 70% busy. |
| its deliveries' p99, ms | 121 | 94 in the one run that recorded it. **Missed** | 30 | 4 | The same. It is within 3 ms of the confirms' p99 in every run that has both, so it is probably 26 to 47 too. |
| its resident memory, MiB | 1,577 | 1,359. Met | less | | |
| `cell`: p99; of deliveries, ms* | 41, 39, 52; 40, 38, 49 | 17, 24, 23; 17, 22, 22. **Missed;** met | 10; 30 | 4 | The same. |
| `cell`: µs for a message* | 407, 402, 406 | 296, 307, 305. **Missed** | 190 | 61 | Rounds on one thread gained 60 µs. Writes off the loop lost 70, and asynchronous writes, which might gain 20, need a new format. A quarter is in the kernel, and the rest is misses of the cache along twelve packages. |
| `cell`: KB for a message* | 24.0, 24.5, 24.1 | 10.4, 10.9, 11.1. **Missed** | 6 | 0; about 4 while a body is copied | Lent buffers gained 4.6 KB, and kept ones and longer ages 5.2. Four copies of the body are left, and the first minute's boarding. To lend those copies, leaders and gateways must say when they are done with a body. |
| `replace-busy`: p99 before and in the move, ms | 47 to 61; 76 to 87 | 44 to 53; 92 to 98. **Missed** | 15; 30 | 4 to 14, as above | Nothing was tried, and it was not profiled. Its 128,000 messages a second are spread over 1,000 queues, so an entry holds few of them unless it waits. By the door's weights, single entries would be over ten times the work of full ones, so the loops fill and the wait makes the batches. That is computed. |
| `saturate-1000-queues`: thousands a second; µs* | 218, 225, 230; 44, 43, 42 | 238, 245, 252; 40, 39, 37. **Missed,** at 1.09 and 0.91 | 1.3; 0.7 times | 7 µs; the kernel, copies, checksums and ciphers now take 13 | Not reading the log twice gained 3.5%. Huge pages with a large heap [lost 30%](cost-of-a-message.md#the-loss-at-saturation). On 32 cores and a disk it was 1.05 and 0.95. |
| `saturate-1-queue`: thousands a second* | 179, 254, 263 | 250, 252, 249. **Within v0.5.0's range,** but its median is 1% lower, at 3% more CPU | no worse | 11 µs of its 20 are the kernel, copies, checksums and ciphers | It includes [the wide window](busy-queues-at-a-distance.md), which was not timed by itself here. |
| a lone client's median, ms | 0.87 | 0.93, in [single runs](cost-of-a-message.md#where-it-stands). **Missed** | no worse | two round trips and a sync | Nothing was tried. |
| overload: goodput | flat | 31 to 40 thousand a second, against 19 to 26 with a third as much offered | 0.9 of the peak | 1 | [The door.](the-door.md) The peak was not found by a sweep, so this is not shown. |
| overload: quiet clients' p99 | seconds | [1.0 to 2.3 s](the-door-at-a-distance.md#under-real-overload). **Missed** | 250 ms | one pass of 50 ms | Three widths, and three later changes, reached 160 to 350 ms in single runs. A quiet message still waits twice for its own node's loop, which is busy with what loud connections have read ahead. |
| transactions, 1 and 64 workers: jobs a second* | 243, 272, 242; 4,617, 5,128, 4,954 | 246, 260, 263; 4,697, 4,654, 4,527, before questions were shared. So still about 0.7 of v0.4.0 | | 0.75 | Above. A commit is four entries in a row where it was three, [so that it fails closed](commits-fail-closed.md). Only [a second kind of receipt](atomic-commits.md) would save one. |
| order by key: thousands of deliveries a second* | 122, 132, 127 | 130, 136, 137. **Missed,** at 0.54 of a plain queue | 0.7 | about 0.7 | Above. [Small entries](order-by-key.md#small-entries) doubled it. With `x-group-prefetch` it is 0.65 to 0.74. |
| a broadcast to 50,000 queues, s; others' worst 5 s, ms | 8 to 16 | 4.6 to 6.1; 54 to 129. **Missed** | 5; 50 | 5 s | [Above.](#a-broadcast) One turn hands the message to all 50,000 sessions. |

The cancel of a reply queue and an autoscaler's pattern had been mended before, in `d8695322` and `82c3b6c5`.

## Two tests that had failed once

- **`TestNoTurnGrowsWithTheNumberOfQueues`** allows a function four times the CPU beside 12,000 queues that it takes beside 1,500. The shelver's pass takes 2.0 to 2.4 times as much, since only the larger cluster merges full shelves.
  All small runs came before all large ones, and this machine's speed changes twofold within a minute, so that margin could be used up. The runs now alternate. The failure's own output was not kept, so this cause is inferred.
  Reading the pass also showed that a placement group with over 3,000 awake leaders on a node used up each turn before any boarded. Its walk is now charged after the boarding.
- **`TestKeys`** holds a queue's last message to the five minutes that a cluster has to settle. A key's messages go one at a time, and each failure pauses it for 1 to 3 s, so three keys with a long backlog need minutes by the queue's own settings.
  In 200 seeds the slowest came to rest after 103 s. We found no fault of the product, and left the test as it is.
