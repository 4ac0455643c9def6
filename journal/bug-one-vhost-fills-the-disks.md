# A vhost without `max-stored-bytes` can fill the disks, and so stop the publishers of every other vhost

Status: open

## How it showed

Found by reading: [SECURITY.md](../SECURITY.md) says that a user cannot stall another vhost, and the limits admitted that one can. It was then staged on three and on four real nodes, with disks of 400 MiB.
One user published until it was blocked. A user of another vhost then had no message confirmed, though its queue was empty. It could still declare queues. No message was lost.

With `max-stored-bytes` of 100 MiB on the first vhost, the second passed all of its 4,000 messages.

## Cause

A disk's alarm holds the publishers of every queue that cannot leave that disk, whoever has filled it. No vhost has a limit by default.

## Fix

Set `max-stored-bytes` on each vhost.

**Without a limit from the operator, no fix can be complete.** A vhost whose consumer is away must be able to fill most of the disks, and a hostile one sends exactly the same messages.
Once they are confirmed they must be kept, and no other vhost can have that room. Only the operator knows which vhost is meant to be the large one.

A little room might still be kept for vhosts that hold little. Two ways were built, and run on three simulated nodes with three seeds. Each passes the test below, and neither was kept:

| attempt | what went wrong |
|---|---|
| A vhost that holds under a quarter of what another does, on the leader's node, may use the room behind the alarm | The hoarder lets its messages expire into a fanout. Letters for nearly empty queues [pass the alarm](../docs/capacity.md#when-a-disk-fills), as they must to reach their consumers, and they took that room too: none of the other vhost's 1,000 messages was confirmed. A vhost with a backlog of 2 MiB was not helped either. |
| The vhost that holds the most on the leader's node is held some way before the alarm, and its letters a little later | It withstood that attack. But if the largest vhost is an ordinary one, a smaller hoarder takes the room that its letters need. None of them reached their queue, where 124 do now, so it could not be consumed. In one seed the hoarder stopped a third vhost all the same. |

A default `max-stored-bytes` was not tried. Letters may take three times a vhost's limit, so it would have to be under a third of the disks.

## Test

`sim`: `TestAVHostThatFillsTheDisksDoesNotStopAnother`, which is expected to fail. It passes if the first vhost is given a limit. A fix must also withstand the scenes above.

## Cost

None.
