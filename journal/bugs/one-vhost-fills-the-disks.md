# A vhost without `max-stored-bytes` could fill the disks, and so stop the publishers of every other vhost

Status: fixed

Letters now stay within a floor of their vhost in [the ledger](../room-ledger.md), which has replaced the loans. The last test below passes unchanged. The rest of this entry is from when the bug was open.

It is fixed for what a vhost publishes. Its dead and delayed letters can still take the room that the others borrow.

## How it showed

Found by reading: [SECURITY.md](../../SECURITY.md) says that a user cannot stall another vhost, and the limits admitted that one can. It was then staged on three and on four real nodes, with disks of 400 MiB.
One user published until it was blocked. A user of another vhost then had no message confirmed, though its queue was empty. No message was lost.
A rerun during the fix showed that once every node is full, that user could not declare a queue either.

## Cause

A disk's alarm held the publishers of every queue that could not leave that disk, whoever had filled it. No vhost has a limit by default. And a new queue needed one node that was not full.

## Fix

In a cluster with several vhosts, each may borrow some of the room that the alarm keeps back (`queuehost/loan.go`). Its debt is what its queues have grown by since the alarm began, so consuming repays it.
A leader lends a vhost a sixteenth of what the disk has free. Since that is always a part of what is left, some room remains for the next vhost.
The log's surplus spare files count as room too, since on a disk of 1 GiB or less they can take nearly all that the alarm keeps back.
If every node is full, a new queue is placed on full nodes, [while the catalog is small](declares-use-up-full-disks.md).
Letters do not borrow. One for a queue that holds under 1 MiB passes the alarm for as long as it fits, and so a fanout to enough queues leaves nothing to lend.

**The other vhosts go on, but they get little room for a backlog.** No fix can give them more without a limit from the operator. A vhost whose consumer is away must be able to fill most of the disks,
and a hostile one sends exactly the same messages. So `max-stored-bytes` is still needed for a vhost that is not trusted.

These were built first, and not kept:

| attempt | what went wrong |
|---|---|
| A vhost that holds under a quarter of what another does may use the room behind the alarm | The hoarder's letters took that room too, by a fanout. A vhost with a backlog of 2 MiB was not helped. |
| The vhost that holds the most is held some way before the alarm | If that vhost is an ordinary one, a smaller hoarder takes the room that its letters need. |
| Loans, with a smaller bound on each target of letters as the room runs out | A source frees nothing until its whole round has arrived, so chains and loops of retry queues stalled with room to spare. Smaller rounds did not end that. |
| Loans for letters too, of a quarter of what is free | This did protect the other vhosts. But [chains of delay queues stalled in plain use](empty-vhost-stalls-letters.md), which is worse, so it was undone. |

## Test

`sim`, in `shared_disks_test.go`: `TestAVHostThatFillsTheDisksDoesNotStopAnother`, `TestTheLargestVHostGoesOnWhenSmallerOnesFillTheDisks`,
`TestANewQueueIsServedThoughEveryDiskIsFull` and `TestAVHostGoesOnWhileTheOnlyRoomLeftIsInSpareFiles`. All fail without the fix. Two more there guard the letters of retry queues.
`TestAVHostWhoseLettersFanOutOnFullDisksDoesNotStopAnother` shows what is left, and is expected to fail.

On three and on four real nodes with disks of 400 MiB, the other vhost now declares a queue and passes 4,000 messages of 8 KiB in order.

## Cost

With several vhosts, a hoarder is blocked a little later, and what it has borrowed is not there for letters. No format has changed.

A vhost's rate on full disks is bounded by its loan, since an ack repays only once it is logged, up to a second later. On a disk of 400 MiB that can be under 1 MiB a second.

## Attack

By an independent tester, at `c76f406`. Two faults were found. (1) Beside a second vhost that was empty, letters that went through delay queues to a consumed queue stalled for good on full disks, in 5 runs of 5: with 6 or 12 delay queues on 400 MiB, and 40 on 2 GiB. The earlier build passed all three shapes, and so did this one with a single vhost. (2) Queues that were declared on full disks used up the room behind the alarm, and the metadata then stopped until the disks were enlarged: after 5,500 to 9,100 queues with long names on 200 MiB, and 1,619 with an argument of 100 kB on 10 GiB. The earlier build refused those queues, but 30,000 exchanges stopped it too. The borrowing of messages stalled no node and no metadata. Twelve vhosts hoarded, with up to eight restarts of all nodes, and a further vhost passed its 200 messages after each round, except in one run of three: there the fourth restart left one disk with 0.1 MiB, and that vhost then passed none. Deleting the hoarders worked in every run. A hoarder that left one message in seven unacknowledged, for 90 s, stopped nobody.

Both are mended: [the letters](empty-vhost-stalls-letters.md), which reopened this bug, and [the declares](declares-use-up-full-disks.md).
