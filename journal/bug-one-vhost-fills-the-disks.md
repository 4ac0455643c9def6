# A vhost without `max-stored-bytes` can fill the disks, and so stop the publishers of every other vhost

Status: open

## How it showed

Found by reading: [SECURITY.md](../SECURITY.md) says that a user cannot stall another vhost, and the limits admitted that one can. It was then staged on three and on four real nodes, with disks of 400 MiB.
One user published until it was blocked. A user of another vhost then had no message confirmed, though its queue was empty. It could still declare queues. No message was lost.

With `max-stored-bytes` of 100 MiB on the first vhost, the second passed all of its 4,000 messages.

## Cause

A disk's alarm holds the publishers of every queue that cannot leave that disk, whoever has filled it. No vhost has a limit by default.

## Fix

None yet. Set `max-stored-bytes` on each vhost. Both of these were worked out on paper only:

| option | what is unsolved |
|---|---|
| A default limit, of most of the room that is left | Dead letters may take twice a vhost's limit, and must be able to, or they stop for good. So the default would have to be under half of the disks. |
| Other vhosts may use a part of the room behind the alarm | A queue's leader must learn who has filled another node's disk. That room is small, and it is kept for the acks that end the alarm. |

## Test

`sim`: `TestAVHostThatFillsTheDisksDoesNotStopAnother`, which is expected to fail. It passes if the first vhost is given a limit.

## Cost

None.
