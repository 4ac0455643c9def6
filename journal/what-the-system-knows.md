# What the system knows of a half-dead machine

[One verdict on health](one-verdict-on-health.md) left six gaps. This entry has what closed them, and what is left.

## A quota, and a stop on a crowded machine

The verdict went by how late the loop was, and by the processor time that it had used. That cannot tell two pairs apart:

| these look the same | so |
|---|---|
| a quota of 15% of a core, and a busy loop that gets 15% on a crowded machine | a quota of over an eighth of a core was never named |
| a process that is stopped for 0.3 s, and the unluckiest of many that wait for a core | under a load of 160 a stuttering node was not named in 30 s |

| option | verdict |
|---|---|
| Lower the factors of 8, 10 and 24 | Not built. Each was raised to its value by a false verdict on a crowded machine, so this would only move the error. |
| Count lateness only while the loop sleeps | Not built. A quota runs out while the process works, so it nearly always strikes inside a turn. |
| Add up lateness, whatever the process has used | Not built. The tick and the quota's period are both multiples of 50 ms, so their phase decides whether any lateness shows at all. |
| **Ask the system** | A cgroup counts the time for which it was throttled. A thread that only sleeps can subtract its wait for a core from its oversleeping, and what is left is a stop. |

A drain's target is throttled because it is busy, if all nodes have one quota. So throttling counts only if most peers may use three times as many cores. A stop counts only for the part that the peers' lateness has excused,
and for 200 ms at most. Otherwise one pause would be charged twice, and make a node sick.

The thread wakes ten times a second. Both figures are appended to a peer's answer, which v0.6.0 ignores. Beside such peers nothing has changed.

On three real nodes, in one run each, a quota of 15% was named after 2.0 s, and before that not in 20 s. Beside 60 busy processes on three cores, stops of 0.3 s were named after 2.6 s, and before that after 17.5.

## All disks stall together

Each node counted the others as down after 2 s, although its own disk had stalled too, and no election could end. A peer's stall is now timed from the end of this node's own.
In 100 simulated seconds with 30 queues, four rhythms and three or seven nodes, that took the campaigns from between 155 and 5,008 to none.

The plain rule, that a node with a slow disk convicts nobody, would be a trap. A voter whose every sync takes 1.5 s would never give up a leader that has hung for good. So only the one stall of its own that began with the peer's counts.

The test for that trap failed before my change too. The slow voter had two witnesses, of which one hung and never answered, so it was never named, and candidates did not wait for its vote.
A witness whose disk has hung for 7 s is now left out, as a dead one is.

## Loads that hang

- **A follower** whose load has hung for 2 s says so in a flag of its answers. A voter then counts as trailing, since it still stores entries and a move may need that. A learner counts as behind, and is not promoted.
  To report it as filling would have needed no new flag. But a leader that awaits a filling copy may begin a new era.
- **A load** that has hung for 2 s gives up its place among the 64, and later loads from its file wait for it. Without that second rule they would take the places that were freed, and hang too.
  Each holds a thread, so at most 256 run. A disk on which that many hang has no sound files to speak of.

## Drains

These are the worst of three seeds of `TestAHalfDeadNodeStopsNoDrain` with `-drain-sweep 3`, in simulated seconds. The aim is 10. Beforehand the other 12 faults took 6.1 s at most in any role, and so did every fault of a target.

| role | syncs of | before | now |
|---|---|---|---|
| bystander | 4 s | 16.1 | 2.3 |
| leaver | 0.7 s | 8.9 | 4.5 |
| | 1.2 s | 15.1 | 7.4 |
| | 1.8 s | 21.1 | **11.1** |
| | 4 s | 46.6 | **25.3** |

Traces of the slow cases showed four causes.

- **A leaver erased its log twice, in nearly every drain.** It noted the log's *durable* position when it began, while its last tombstones were still on their way to the disk. So the position had moved when it ended, and it began again.
- **Each large file cost a sync of the directory,** since such files are freed in slices. The simulator has no such files. A sick leaver with 1 GB had 64 of those syncs. It has no clients to spare, so it now only unlinks.
- **An idle queue's changes were kept from its leaver,** to save messages. They then needed the sick bystander's syncs. No leaver is spared beside a sick member now.
- **The metadata would not shrink from five voters to three** until a sick voter that stays had synced the last change, and each of its answers takes two syncs. I first let the wait end after 6 s. The next step then waited again,
  and so did the next leader, so that saved nothing. Now a sick voter is overlooked whenever the other desired nodes are a ready majority. That needs no timer and no state.

The simulator counts a piece of work as one sync, and a real one may have two. So I also slowed every `fsync` and `fdatasync` of one of five real nodes with `strace`, and drained 25 queues with 200 MiB. These are single runs on three busy cores.

| role | syncs of | before, s | now, s |
|---|---|---|---|
| target | 1.2 s | | 1.6 |
| bystander | 3 s | 27.2 | 2.6 |
| leaver | 0.7 s | | 10.3 |
| | 1.2 s | 30.2 | **14.6** |

**A leaver whose syncs take over about 0.7 s still misses the aim.** `drain` promises that a node which runs holds no message. Its erasure has six steps that must reach the disk in order: the sync under way, the tombstones,
the end of the old segment, a manifest without it, the catalogs' removal, and the files'. So the roofline is six of its syncs. A real node takes twelve, since a new segment and its catalog need syncs of their own.
Its copies have moved within a second, and status names it meanwhile.

I tried [to begin the new segment at once](what-the-system-knows.patch), so that those syncs overlap the first. With syncs of 0.7 s that took 8.3 and 9.5 s, against 10.3. With 1.2 s it took 6.5 and 7.5 s, but a trace showed why:
the drain had ended before the old segment was deleted. The log's wait for the new file had presumably made the leaver count as down. A drain that ends sooner because it erases less is no gain, so that was taken back.

## What is left

- If the only possible target is [always over 3 s behind](bugs/stale-copy-is-promoted.md), the drain of a busy queue waits for it to be mended.
- **A bystander whose link is capped at 64 KiB/s took 11.3 s in one seed of nine,** and 5.1 s at most in the others. That seed took 2.6 s at `3ab8743b`, and 11.3 s just before this work, so another change in between has moved it.
  The link carries the node's usual load, so it is not named, and it leads a queue whose new copy cannot catch up through it. Its leaders were taken over 8 s into the drain. [It has since been traced and mended.](a-hung-target.md#a-leader-that-blames-the-wrong-end)
- A voter whose syncs take seconds sets the pace of a queue that has lost another copy.
- Stops and quotas are measured only on Linux. A quota that all nodes share is never a fault.
- The flag for a hung load, and the two figures in a peer's answer, do not wait for cluster version 6. v0.6.0 skips both, and nothing stores them.
