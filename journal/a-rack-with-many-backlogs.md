# A rack with many backlogs

## The problem

On one 32-core machine, a rack of 48 nodes with 12,000 queues took 4.9 s if the queues had backlogs. The target is 3 s, at no more than twice the steady p99.
`drain-rack-many-backlogs` has 1.5 GB in 3,000 of the queues, of which about 0.9 GB and 6,000 copies move. It is *heavy* at its own 12,000 messages a second, and *light* at 3,000 with a probe a minute.

## Where the time went

These are single runs on a quiet machine, before any change. The 48 logs share one virtual disk, which has ext4 without a journal, and discards each file as it is deleted.

| files; load | done, s | checked copy, s | 90% of receivers have all copies | 90% have all bytes | last | p99 over steady | moves waited for the scheduler |
|---|---|---|---|---|---|---|---|
| disk; heavy; no backlog | 2.15 | | 2.0 | | | 1.8 | 81% |
| disk; heavy | 4.68 | 0.81 | 3.9 | 4.4 | 4.7 | 0.7, since the disk stalled before it too | 78% |
| disk; heavy; two leavers dead | 5.09 | 0.88 | 3.9 | 4.7 | 4.8 | 14 | 78% |
| disk; light | 4.67 | 0.75 | 3.9 | 4.6 | 4.8 | 7.1 | 73% |
| memory; heavy | 3.12 | 0.44 | 2.0 | 3.1 | 3.1 | 1.1 | 55% |
| memory; light | 4.11 | 0.47 | 3.0 | 3.8 | 3.9 | 1.35 | 67% |

Nodes used 0.3 to 0.45 cores each, and waited for the pace. The last receiver had a third of the mean one's bytes. Erasure ended 0.1 to 0.4 s after the last byte.

## What was changed

A log of each node's rates showed two faults.

- **The rate of the bytes did not rise, even when clients felt nothing.** The first steps of a drain take a node's level down to 0.05, but a drain's bytes get 0.5 whatever the level. A node claimed the level in the pool, and not what it had.
  The pool then held it to that claim, so the level was never in the way, and never rose. In one run the last 1.2 s went at 220 MB/s with no delay at all.
  A node now claims what it really has, and its level rises from there. In the scheduler's model, what is left after a bad start takes 1.2 s and not 3.7.
- **The scrub went on in a drain.** It gave way only on a node that had fetched in the last 0.2 s. The disk was read at 80 to 165 MB/s during a drain, and now is at 41 to 50, the sources' reads included.

The new claim was timed by itself, on the heavy scene in memory, in turn with a build that differs in nothing else. **It gains only on a disturbed machine,** since levels do not fall on a calm one.

| claim | CPU withheld, s | done, s | p99 over steady |
|---|---|---|---|
| old | 255, 112, 0.3 | 4.05, 4.57, 2.53 | 1.3, 2.0, 1.9 |
| new | 106, 0.7, 0.6 | 3.06, 2.73, 2.60 | 1.7, 2.0, 1.9 |

The heavy scene also ran on the disk three times for each build, in turn. The later build has other work on drains too.

| build | CPU withheld, s | done, s | from 90% having their copies until the last byte, s | p99 over steady | idle cores |
|---|---|---|---|---|---|
| before | 1,822 | did not end within the run's 130 s | | | |
| after | 738 | 7.19 | 0.4 | 9.3 | 1.67 |
| before | 374 | 6.46 | 0.5 | 3.5 | 1.76 |
| after | 8 | 5.52 | 0.6 | 14.7 | 1.45 |
| before | 4 | 5.08 | 1.6 | 3.4 | 1.48 |
| after | 4 | 4.14 | 0.1 | 1.8 | 1.25 |

**On the disk the target is missed, and no gain in the whole time shows beyond the noise.** The bytes no longer trail the moves, which now decide.
The worst ratios of the p99 are those of the later build, in runs whose syncs took 0.5 s at p99. The earlier one has had 14 too, so we cannot tell whether the change has a part in that.

These are single runs, not in turn, and not traced. The host withheld 1 to 39 s.

| files; load | before: done, s; p99 over steady | after |
|---|---|---|
| memory; light | 4.11; 1.35 | 3.47; 1.37 |
| memory; heavy; two leavers dead | | 2.61; 1.9 |
| disk; light | 4.67; 7.1 | 4.22; 5.4 |
| disk; heavy | 4.68; 0.7 | 4.81; 15 |

## What was tried, and not kept

Each is one run, with [the patch](a-rack-with-many-backlogs.patch).

| | heavy, on the disk: done, s; p99 over steady | light |
|---|---|---|
| the product before the changes | 3.3; 1.7 | 4.4; 2.3 |
| no cold file is discarded | 6.2; 3.7, as the disk stalled for a second | 4.4; 3.3 |
| nor is a fetched one synced or written back | 2.9; 0.3, as the disk stalled before it | |
| no pace heeds the clients | 4.0; 11, with 140 s of CPU withheld | |
| that, and no discards | 3.0; 8.0 | 1.9; 11.5 |

**Bytes that answer for the tail, as moves do,** gain nothing. In memory and light, the drain took 3.43 s against 3.47. The bytes went faster, and the moves as much slower, since both draw on what clients can bear.

We expected the discards, or the files of small backlogs, to be the cause. Neither run without them was better. The TLS handshakes of new lanes are about 0.5 s of CPU in all, within the first 0.3 s.

## What stands in the way

- **The one disk is full before the drain begins,** at 28,000 writes a second, even under the light load. The drain adds 0.8 s of writing and, at 0.5 to 1 ms each, 1 to 2 s of discards. For clients to keep half of the disk, that must take 3.6 s or more.
  With the bytes at their floor of 240 MB/s, a flush took 0.5 to 1.3 ms in place of 0.1 to 0.3, and in most periods over 2% of the confirms were late. So the moves stay at their floor too, which is 4.6 s.
  The disk also stalls for 0.1 to 1 s without any drain, so a single ratio of p99s says little. Separate disks were not measured.
- **In memory the pace is what twice the p99 allows.** The moves cost 22 s at the usual rate of one node and the bytes 12, and clients bear about 14 together. With 0.3 s at each end, that is 3 s.
- In the first 0.2 s a fifth to a third of the confirms are late, whatever the rate. That cuts the rate by a third or more, and it is back after 0.4 s. A profile shows no one cause.
- On 48 separate machines, before the change, the last receiver of a rack fetched 49 MB at 14 MB/s, with its level at 0.05 throughout. That looks like the same claim, and so may [the slow last receivers of v0.7.0](real-machines-for-v0.7.0.md). We have not run either again.
