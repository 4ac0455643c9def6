# A vhost without `max-stored-bytes` could fill the disks, and so stop the publishers of every other vhost

Status: fixed

## How it showed

Found by reading: [SECURITY.md](../SECURITY.md) says that a user cannot stall another vhost, and the limits admitted that one can. It was then staged on three and on four real nodes, with disks of 400 MiB.
One user published until it was blocked. A user of another vhost then had no message confirmed, though its queue was empty. No message was lost.
A rerun during the fix showed that once every node is full, that user could not declare a queue either.

## Cause

A disk's alarm held the publishers of every queue that could not leave that disk, whoever had filled it. No vhost has a limit by default. And a new queue needed one node that was not full.

## Fix

In a cluster with several vhosts, each may borrow some of the room that the alarm keeps back ([queuehost/loan.go](../internal/queue/queuehost/loan.go)). Its debt is what its queues have grown by since the alarm began, so consuming repays it.
A leader lends a vhost a sixteenth of what the disk has free, and a quarter for letters, which used to pass the alarm without any such bound. Since that is always a part of what is left, some room remains for the next vhost.
The log's surplus spare files count as room too, since on a disk of 1 GiB or less they can take nearly all that the alarm keeps back.
If every node is full, a new queue is placed on full nodes.

**The other vhosts go on, but they get little room for a backlog.** No fix can give them more without a limit from the operator. A vhost whose consumer is away must be able to fill most of the disks,
and a hostile one sends exactly the same messages. So `max-stored-bytes` is still needed for a vhost that is not trusted.

These were built first, and not kept:

| attempt | what went wrong |
|---|---|
| A vhost that holds under a quarter of what another does may use the room behind the alarm | The hoarder's letters took that room too, by a fanout. A vhost with a backlog of 2 MiB was not helped. |
| The vhost that holds the most is held some way before the alarm | If that vhost is an ordinary one, a smaller hoarder takes the room that its letters need. |
| Loans, with a smaller bound on each target of letters as the room runs out | A source frees nothing until its whole round has arrived, so chains and loops of retry queues stalled with room to spare. Smaller rounds did not end that. |

## Test

`sim`, in `shared_disks_test.go`: `TestAVHostThatFillsTheDisksDoesNotStopAnother`, `TestAVHostWhoseLettersFanOutOnFullDisksDoesNotStopAnother`, `TestTheLargestVHostGoesOnWhenSmallerOnesFillTheDisks`,
`TestANewQueueIsServedThoughEveryDiskIsFull` and `TestAVHostGoesOnWhileTheOnlyRoomLeftIsInSpareFiles`. All fail without the fix. Two more there guard the letters of retry queues.

On three and on four real nodes with disks of 400 MiB, the other vhost now declares a queue and passes 4,000 messages of 8 KiB in order. So it does while the hoarder's messages expire into a fanout to 100 queues.
Before the spare files counted, one run of that scene left 2 MiB free on one disk, and only 2,488 messages had passed after a minute.

## Cost

With several vhosts, a hoarder is blocked a little later, and the letters of one vhost get less than half of the room behind the alarm, where they could take all of it. On disks of 20 GiB or more, they now wait once about
100 queues with one leading node have each taken 1 MiB of letters that nobody consumes, where it was about 300. If those are all retry queues, they can wait for each other until room is made.
On disks of 32 MiB, which the simulator has, one retry loop with a backlog of 512 KiB is enough for that. No format has changed.

A vhost's rate on full disks is bounded by its loan, since an ack repays only once it is logged, up to a second later. On a disk of 400 MiB that can be under 1 MiB a second.
