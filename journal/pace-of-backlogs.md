# The pace of backlogs

After [bytes off the confirm path](bytes-off-the-confirm-path.md), deep queues moved about twice as fast as in v0.5.0, and small backlogs spoilt the p99. Nobody knew what bounded either.

All runs are on a quiet 32-core machine, with two clusters side by side. Each node has three cores and four cells, and its files are in memory, so **nothing here shows what a disk's queue does.**
4 GB move in `replace-deep` (a live leaver) and `replace-deep-dead`, beside 4,000 messages a second. "p99" is the worst 5 s over the steady one. No run had a violation.

## Where the time went

I had the receiver note each write and each change of its rate.

| | a live leaver, 4.3 s | a dead leaver, 8.9 s |
|---|---|---|
| MB/s in each half second | 262, 368, 779, 1,347, 1,401, 1,534, 1,397, 935 | 276, 343, 496, 329, 368, 329, 335, ... |
| bounded by | the first 1.5 s; then the leaver's three cores; then 0.4 to 1 s of erasing | the pace: clients were 30% slower at the floor |

- **The rate rose from the first level, which was an eighth of the floor.** So its first eight rises changed nothing. A node now states its floor as its rate.
- **Clients waited for cores.** Even a sync of a file in memory had a p99 of 5 ms, while turns took 0.5. Six threads that encrypt share three cores with the loops, and the kernel lets each finish its slice of time.
- **The leaver freed its files at its first level,** although it led nothing. And it [erased its log twice](what-the-system-knows.md#drains).

## Giving the loops a core

These are single runs with a dead leaver, in which fetches ignore the clients, so that only the way of sharing differs.

| | seconds | p99 | mean confirm, slower by |
|---|---|---|---|
| as before | 3.3 | 3.3 | 111% |
| one piece of bulk work at a time, in the whole process | 3.8 | 3.0 | 80% |
| slices of 0.2 ms for all threads, by `sched_setattr` | 3.8 | 3.0 | 110% |
| **bulk threads yield before each 512 KiB** | 3.6 | **2.2** | 55% |
| they yield before each 128 KiB, with the new start | 2.9 | 3.5 | 80% |

I expected the finer pieces to be better. With the pace on they were not: 3.9 and 4.1 s at a p99 of 2.1 and 2.5 with a live leaver, against 3.9 s at 1.6 for whole pieces. With a dead one they took 3.7 and 4.9 s at 1.8, against 4.0 s at 1.9.
Without any yielding the live leaver took 3.35 s at 2.3, so yielding costs it about a tenth of its rate.

A yield on a machine whose cores are all busy gives away a whole slice, which could slow a move thirtyfold. So one that lasts 2 ms suspends yielding for three times as long.

The new start, with fine pieces, raised the first second from 315 MB/s to 680 and 870. The freeing and the single erasure were not measured apart: together they took the time after the last byte from 0.4 to 1.05 s, to 0.2 to 0.6.
A tolerance of 50% for fetches, in place of 30, gained nothing that could be told from the noise: 4.5 s at 1.8, and 3.8 s at 1.8. [The trials' code](pace-of-backlogs.patch) has the fine pieces, the switches and the trace.

Four runs in one batch fell to 400 to 900 MB/s in mid-move, whatever the switches, and took 5.5 to 10 s. They used more memory than any before them, and I suspect the host's first touch of it. The final series touched all memory first, and had no such run.

## Small backlogs

The middle of such a move is within twice the steady p99. **The first 0.3 s and the last second are not.** In the first, all shelves took their steps at once, at a fixed pace, and 700 confirms took over 6 ms.
A pause for each shelf's bytes, at 200 MB/s for each cell, halved those. It took the p99 from 5.5 to 3.3 at 256 KB, in the same time, and from 3.3 to 2.5 at 1 MB, for 0.8 s more.
It was not kept, since shelves have meanwhile been put under the clients' signal. That holds the p99 at 100 KB and doubles the time: 4.3 s at 2.7 became 8.2 s at 1.9. It has not cured the other two sizes.

I took the last second for the lab's final probes, which wake every queue. It stayed when those came a second later. The lab's listing of all queues, and the leaders' return to the newcomer, are the suspects. That was not traced.

## Results

The deep rows are three runs each, in turn with v0.5.0. The host withheld at most 5.4 s of CPU from a batch. The others are single runs, and their figures for v0.5.0 are [from before](small-backlogs.md#results).

| | v0.5.0 | now | target | |
|---|---|---|---|---|
| A live leaver: MB/s | 471, 499, 541 | 1,005, 1,096, 995 | 3 times | **missed:** 2.1 times, worst against worst |
| its p99 | 3.4, 2.8, 3.1 | 2.06, 2.32, 1.96 | 2 | **missed** in two runs |
| its seconds of CPU for a GB | | 3.8, 3.6 | 3.5 | **missed** |
| A dead leaver: MB/s | 404, 480, 494 | 1,198, 1,050, 952 | twice | met: 2.4 times |
| its p99 | 3.7, 2.8, 3.0 | 1.73, 1.76, 1.78 | 2 | met |
| No load: the time over a checked copy's | | 1.15 | 1.3 | met |
| 20,000 of 100 KB: seconds; p99 | 23.0; 3.5 | 8.2; 1.9 | 5 times; 2 | **missed:** 2.8 times. The p99 is met |
| 8,000 of 256 KB | 9.5 and 26.4; 2.3 | 4.4; 5.4 | 2.5 times; 2 | **missed:** 2.2 times against the better run, and the p99 |
| 2,000 of 1 MB | 7.3; 1.9 | 3.6; 3.4 | twice; 2 | twice, but **the p99 is missed** |
| `headline` with 12,000 messages a second and 6 GB, on 48 nodes | | 3.7 s; p99 1.8 | 1.5 times raw; 2 | **missed:** 14 times the raw copy of 0.26 s, and 8 times the checked one. The p99 is met |

## The rooflines

- **A live leaver.** A checked copy of the 4 GB took 3.6 and 3.7 s after those runs, and 2.8 s after the one without load. So the move takes 1.03 to 1.06 times that copy. Three times v0.5.0's worst rate would be 2.8 s:
  all of the leaver's three cores at the copy's best, with its clients and its erasure for free. Only a cheaper byte could reach it, such as TLS in the kernel. The checked copy costs 2.7 to 3.0 s of CPU for a GB, and the rest is the leaver's erasure and the loops.
- **Small backlogs.** The newcomer's three cores take in about 1,000 MB/s of small files, so 2 GB need 2.1 s. Each copy also costs 1.5 ms of steps, partly on the loops that clients use. Steps and bytes share one tolerance of 30%, so either the time or the p99 gives way.
- **`headline`.** Its 2.7 GB are spread over so many pairs of nodes that a raw copy is over in 0.26 s. `drain-rack-dead`, which is much the same without a backlog, has taken 2.2 to 4.0 s. So the steps bound it on one machine, and not the bytes.
  At full size, with a link and a disk for each node, the ratio has not been measured.

## Faults

| | tested by |
|---|---|
| a leaver that is dead from the start | `TestTheStayingNodesShareTheServingOfADeadLeaversBacklogs` (new) |
| a leaver or a staying node that dies in mid-move; a slow, hung, rotten or failing leaver; a power cut; backlogs that grow and are consumed | `TestABacklogMovesThroughFaults`, `TestSmallBacklogsMoveThroughFaults` |
| a newcomer that loses power | `TestATargetThatRestartsKeepsTheBacklogsThatItIsFetching`, and on a nearly full disk `TestANewcomerThatCrashesOnACrowdedDiskKeepsWhatItHasFetched` (new) |

Both new tests passed at once. A newcomer's crash has not been repeated on real nodes whose processors are near their limit.

`drover moves limit` missed the bodies that travel with a single queue's snapshot: 20 small queues that should have taken 10 s took 0.05. Under a limit, such a snapshot now brings none, so the receiver fetches and counts them.
