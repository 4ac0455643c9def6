# Syncing less often, to confirm sooner

**Problem.** With nothing moving, 48 nodes on one machine had a confirm p50 of 5.9 ms, though a sync alone takes 0.2. We had blamed
CPU. The run that settled it took a minute, and should have come first: with the data in memory, p50 was 1.6 ms, p99 4 ms, and a drain's
p99 16 ms instead of 31.

The disk's own counters showed why. Each log began its next sync as soon as the last had ended, so 48 writers kept the disk's queue
full. A write took 0.75 ms and a flush 0.7, and a message waited for two syncs: the one ahead of it, and its own.

In a closed queue the rate of syncs is the disk's, wherever the writers wait. If they wait *outside* it, the message's own sync is quick.

Single runs of `drain-rack`, on a shared 32-core machine:

| least time between the starts of two syncs | a write, a flush, ms | steady p50, p99 | drain's p99 | cores |
|---|---|---|---|---|
| none | 0.75, 0.71 | 6.0, 10.4 (and one stall of 60) | 27 | 18.8 |
| 2 ms | 0.77, 0.60 | 6.2, 14.1 | 36 | 18.2 |
| 4 ms | 0.19, 0.12 | 5.2, 10.0 | 24 | 16.8 |
| adaptive, forgetting the best sync in 1,000 | 0.48, 0.42 | 4.5, 9.3 | 26 | 19.1 |
| **adaptive, forgetting it in 30,000** | 0.28, 0.21 | 3.6, 7.7 | 18 | 18.0 |
| none, straight after that, when the disk was faster | 0.31, 0.25 | 2.7, 5.9 | 20, in a drain of 6.1 s against 4.2 | 18.7 |

A fixed gap would tax every fast disk, so `wal/spacing.go` derives it: six times the amount by which the mean sync exceeds three times the
best one, and at most 4 ms. It is zero for a lone writer, who has nobody to share a sync with, and for a batch of 64 KiB.

**The wrong guess** in the first version was the old trap of delay-based control. The best time was allowed to drift up, so congestion
taught it that 0.8 ms was normal, and the gap closed again within seconds.

**It is a modest gain, and it has a price.** Alternated three times on a second machine, whose host was short of CPU, the drain's p99 was
44 (67) ms against 51 (107), which is inside the noise; the one pair of quiet runs had 37 against 49, and 19.5 cores against 20.7. The last
row above is the price: on a disk that is only just busy, the median rises by about a millisecond. We kept it for the tail and for
the cores. A limit of 3 ms could not be told from 4 in three runs each. A disk that takes longer than the limit is never held back.

**Not built:** sending the third copy late, so that only two of three syncs are urgent. It would save a third of the syncs at best, and
a confirm would lose the choice of the quicker follower, which is what hides a pause or a failure.
