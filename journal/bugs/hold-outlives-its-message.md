# On full disks, letters and workers' results stopped for good after an election

Status: fixed

## How it showed

An independent check ran three nodes of three cells on file systems of 400 MiB. It filled a queue with messages of 1 MB, let them all die into three queues with consumers, and restarted the nodes.
In two of six runs, nothing moved after about 70 letters, although the targets were empty and 22 MB were free. The one run of `4debcfc` passed.

## Cause

A session whose message was deferred sends no further one until the leader says that it has room. The leader judges that by the message that it deferred, since letters and results may use a [floor](../room-ledger.md) that ordinary publishes may not.
A new leader has deferred nothing, and so judged by an ordinary publish. A full node hands over its queues, so such elections come just when messages are held. Only the letters could have ended the alarm.

We first guessed that cells had divided the largest write too finely, and then that a parcel was always sent again from its start. A log of the refusals showed requests of zero bytes without the right to a floor.

## Fix

A leader that does not know the message judges as for a letter. The session then sends it again, and the leader sees what it is.
To store the kind of message in the queue's state would need a new format.

Six further runs all passed. The price is that an election sends held publishes once more, and their connections are unblocked for 1.5 s.

## What is left

[A held publish](blocked-publisher-hides-the-floor.md) held them up too. A letter that is larger than half of the free space waits, as in `4debcfc`: with letters of 12 MB on those disks, neither build moved one.

## Test

`queuehost`: `TestAHeldMessageUsesItsFloorUnderTheNextLeader`.
