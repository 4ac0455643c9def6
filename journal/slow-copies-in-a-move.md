# Slow copies in a move

[One slow disk kept a drain from ending](bugs/slow-disk-keeps-a-drain-from-ending.md). A paused target had always cost nothing, since it counts as down. A slow one was kept for ever.
The aim was that one half-dead node adds at most 10 s to a drain, whatever its fault and its part in the drain.

## How we measured

`TestAHalfDeadNodeStopsNoDrain` replaces one of three nodes by two, in simulated time, under 25 busy, idle and backlogged queues. Without a fault that takes 0.1 s.
`-drain-sweep 3` plays 17 faults in three roles, each of which begins 0, 6 or 12 s before the drain. These are the worst of three runs, in seconds. "Never" is over three minutes.

| fault | role | v0.5.0 | this design, with v0.5.0's idea of sickness | with the new verdict |
|---|---|---|---|---|
| syncs of 0.7 s | target | 39 | 12 | 1.3 |
| | bystander | 61 | 11 | 2.3 |
| syncs of 1.2 s | target | never | 4.8 | 1.3 |
| | bystander | never | 16 | 2.6 |
| | leaver | 47 | 25 | **14.6** |
| syncs of 1.8 s | target | never | 7.3 | 1.3 |
| | bystander | never | 18 | 3.1 |
| | leaver | 81 | 34 | **19.6** |
| a link with a delay of 0.6 s | target | never | 4.6 | 1.6 |
| | bystander | 88 | 6.6 | 4.8 |
| 15% of packets lost | bystander | 12 | 4.6 | 2.8 |
| reads that hang | leaver | not measured | not measured | 3.6 |
| all the others: stalls, stutters, a capped link | any | 8.1 | 8.1 | 6.3 |

The first column had log segments of 64 KiB, and the last of 2 MiB. The middle one has both, from two steps of the work.
A slow disk cannot keep up at all with small segments, since each costs it a sync. We took that for a regression at first, and kept it as a test of its own.

**A leaver with syncs of over about 0.8 s misses the aim.** Its copies have moved after 0.5 s, but it then needs about 11 syncs in a row to erase its files.
We could call a sick leaver drained without that, as a dead one is. But `drain` promises that a node which runs holds no message (P36), so it waits, and status names the node.
The erasure used to read each old segment in steps of 512 KiB, and to delete each file with two syncs of its own. It now reads nothing, deletes all files together, and on a sick node does not wait for a read.

## When a copy counts

| option | result |
|---|---|
| Raise the limit of 1 s | Any limit has a disk that is slower, and a higher one lets a restarted copy count too soon. |
| Add the group's commit time to the limit | That serves when all are slow, and does nothing for one slow node. |
| Count any copy that has the entry of the last change | A voter that has restarted far behind would count for as long as the configuration stays as it is. |
| **A third pace, `Trailing`** | chosen |

A copy trails if it reached the end of the log, as it was at some moment, late but within 10 s. It counts as ready once it also has all that was applied when the placement, the configuration or the term last changed.
Safety does not rest on this: Raft commits each change on majorities of both configurations. The pace decides only whether a step would leave the queue waiting for a slow copy.
So a trailing voter counts at once. A trailing learner counts only if it is no slower than the voters, or if the planner has kept it after it was named.

We first required every voter to trail at least before a move settled. A bystander that fell ever further behind then held the drain for good.
Now a move settles without a minority of voters that are up and behind, after 4 s, or at once if they are sick. They were as far behind before the move.
The cluster has not converged meanwhile, and a sick voter's queues are listed as blocked.
One wait stays: a group that shrinks does not drop to a set of voters that needs the slow one's answer for its margin. The leader names that node.

## When a target is given up

A sick node takes a copy only if no other keeps the racks as well. The verdict does not see everything, so two things in the move itself also count:

- A leader names a copy that has held up its move for 4 s, plus the time that the queue's bytes would need elsewhere, plus four times the lag of the quickest other voter. The last term keeps anybody from being named when all are slow.
- A node reports that it has stored nothing for 4 s although it had asked. A queue's leader cannot judge that, since a large copy rightly fetches nothing while smaller ones go first, or under a limit.

The report reuses the reason `Stalled`, which v0.5.0 reads rightly, so none of this needs a cluster version.

The danger is a loop: loading a backlog makes a sound target seem sick, it is given up, the next one follows, and by then the first is well again.
So a node that stores 32 MiB a second keeps its large copies whatever the verdict, and a node that was given up stays avoided until all moves have ended.
One that has stalled a move is avoided for a minute at least, and twice as long after each relapse. It then gets its share. That memory is the metadata leader's, so a new leader may try the node once more.

## What else the sweep found

- With every disk at 1.2 s, no election ever ended, since each attempt was given up before its two syncs. A copy's waits now also allow for its own node's usual sync time. The drain then takes 45 to 60 s.
- An idle queue's slow target seemed caught up, and was handed the leadership. The queue was closed for 12 s. A leader now also looks at how long the copy has lately taken.
- A leader whose reads hang never sent its snapshot. It now goes without bodies after half a second, and a source that has left a request unanswered is asked last for a minute.

If only a slow node can take the copies, the drain takes 10 to 25 s.

On real processes with syncs of 1.2 s, in one run each, a drain of 30 queues took under a second beside a slow target, 4.6 s beside a slow bystander, and 3.0 s with a slow leaver.
With a dead leaver and a slow bystander together it took 32 s, since every step then needs the slow disk's sync.
