# Earmarks: the planner keeps a drain's room

## The problem

With [reservations](room-ledger.md), a queue's leader tells a target what it has yet to send. That takes a leader, a target, and a target that runs. In 4 of 90 seeds of the storm `GrowingDrains`
[the drain never ended](bugs/drain-outgrows-unreserved-room.md), and the three that could be traced each lacked a different one of those. Only the planner knows what the whole drain needs.

## Options

| option | verdict |
|---|---|
| Name the node that is being cleared in the queue's record, so that its leader reserves there | By reasoning, it mends one seed of three, and changes a stored format. |
| Hold every queue that has a copy on a draining node and no target | By reasoning, other queues still take the room, and roomy clusters would be held for nothing. |
| Reserve a waiting copy's whole size on the node that is being cleared | By reading, that node's pool is then empty, so every queue on it stops until the evictions end. |
| Let the planner's figures replace the leaders' | They are a second old, and a test publishes 8 MiB in less. |
| **The planner names what each tight disk has yet to gain and lose, and leaders add the growth since** | Chosen. |

## The design

After each plan during a drain, the planner follows its plans to the end. For each disk that will then be over 70% full, it lists the copies that are still to come and to go. That list rides on the cluster's state, which every node gets and saves its part of.
No entry holds it. A new leader of the metadata starts from the list that it last heard. A cluster with roomy disks has an empty list, and pays nothing.

- A node takes the net sum off its offers. It stops counting a copy once that has come or gone, so it does not wait for the next plan.
- A leader treats each earmarked node as a target, and reserves there what its queue has grown by.
- A node that is down cannot lower its offer. So each leader may use a share of its last one, and then only the floors. The list has its last reported room too, for a leader that has restarted since.
  That bound lasts for 2 s after its return, since its first offers know of no reservation.
- A copy whose only target dies or passes its alarm keeps its earmark for a minute, and for 10 s if that has only lost room. To keep it for good would let another program stop publishers for as long as nobody cancels the drain.

## What each step gained

| step | seeds in which the drain did not end |
|---|---|
| Reservations alone | 4 of 0 to 89 |
| Earmarks | 1 of 0 to 89 |
| Kept for a minute when a copy stops fitting | the same one, and 1 of 90 to 200 |
| Also for the copies that stay, and for nodes that are down | 3 of 262 |
| Leaders reserve what a lagging copy has missed | 0 of 290, but two of those three still failed |
| The list has the last room of a node that is down | 2 of 312 |
| A node that has just returned is bounded as if it were down | 0 of 394: 0 to 89, 801 to 900, 1,000 to 1,199, and four of the first again on an earlier base |

Every change redraws the seeds' stories, so these counts are samples. On four real nodes with disks of 1.5 GiB, the only target was killed and 500 MiB were offered to a queue of 100.
Without earmarks all were confirmed, and the drain had not ended after 40 s. With them the publisher was held after 40 MiB, and the drain ended 1.1 s after moves were resumed.

## What I guessed wrong

- **That the remaining seed had a false report of a full disk,** for which I added the minute. It changed nothing there. The metadata had no report of the dead node's disk, so that no longer looked tight, and lost its earmarks just when it needed them.
  The minute stayed, since a test in which another program fills the target for 18 s needs it.
- **That the metadata always forgets a dead node's disk.** [Only a new leader lacks its report.](bugs/queue-outgrows-a-roomy-dead-node.md)
- **That any copy which stops fitting may keep its earmark.** `TestADrainThatDoesNotFitAlwaysSaysSo` rightly requires publishers to go on when a drain never fitted.
- **That only targets matter.** A drain waits until each of its queues is whole. In one seed a copy that was to stay was cut off, the queue outgrew its disk, and it could never catch up.

## What an independent check found

**A leader counted every message against a down node's room, even one that had been consumed.** Any node that is down counts as tight, so this also held publishers on roomy disks.
In the simulator, 20 MiB flowed through an empty queue on disks of 128 MiB. After that a backlog of 8 MiB was held, and nothing but the node's return or replacement would have ended that.
Each second, a leader now cuts each queue's part of the count to the queue's size. To count only the growth would hold fewer, but a returning copy keeps its old messages until it has the new ones.
`TestTrafficThatIsConsumedUsesNoneOfADownNodesRoom` fails without the change, and seeds 0 to 39 of `GrowingDrains` pass with it.

It found no publisher that was held for good. An undrain frees them also while moves are paused, while the target is down, and after every node has restarted.

## Each node gets its own

At first every node was sent the whole list, so only the 256 largest earmarks named their queue, and [a smaller one could take the drain's room](bugs/small-queue-outgrows-a-large-drain.md).
Now a node is told by name those of the queues that it holds or is to get. Of the rest it gets two sums for each tight disk, of gains and of losses. The format is the same, so this needs no cluster version.

| option | verdict |
|---|---|
| Raise the bound | Every node would get and save the whole list after each plan. |
| Only its own for every node | By reasoning, a new leader of the metadata would then forget the room of stuck queues that it does not hold. So the voters get all. |
| One net sum for each disk | By reasoning, a disk that gains and loses equally would no longer count as needed. |

While there are earmarks, the leader encodes each change of the cluster once for every node. A node books a group's earmark when that group changes, and no longer adds up all of them each time.

I guessed that this was the whole bug. Any cluster of over 512 queues has placement groups, and with those the scene still failed, in two ways:

- **A group that fits nowhere is split, and its earmark went with it.** Two seconds after the target filled, the list was empty, and a queue grew from 11 KiB to 16 MiB. Now each queue that leaves a group takes its part of the earmark, in the same plan.
- **A member reserved only what it had beyond the whole group's earmark.** So it could grow by the group's size unnoticed. Now it reserves all that it has grown by since its leader first saw the earmark.
  That growth counts twice from the next plan on, until the queue is heavy enough to be placed by itself. So its publishers may be held somewhat early.

## What is left

- While a copy is spilled or fetched, its node can report it at twice its size. That [no longer takes a move back](bugs/move-is-taken-back-for-its-own-bytes.md).
