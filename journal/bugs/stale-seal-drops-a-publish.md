# A publish to a living queue was confirmed as unroutable, when a frozen node that had been given up thawed.

Status: fixed

## How it showed

It was seen by reading, and then staged in simulated time, where it showed on 12 of 12 seeds. Two copies sealed a queue behind a partition. One was put back to an old disk, and the other was frozen.
The operator proceeded without it, and the queue went on. When it thawed, it told a gateway that the queue was deleted.

## Cause

A gateway believed any seal that was not from an era before the last it had heard of. [An earlier fix](waived-copy-deletes-queue.md) silenced a copy that had had no leader for 2 s.
But a frozen copy has not noticed that, and no rule at the sender can recall a seal that is already on its way.

## Fix

The gateway asks the metadata whether the seal stands, before it fails a command or cancels a consumer. The metadata answers from a state that is known to be current, by the rule with which it deletes queues.
If it says no, or nothing, the gateway goes on looking for the leader. A temporary queue needs no question.

The metadata learns of a waiver from the first report of the queue's new leader. A seal that is checked before that report has arrived is still believed.

## Test

`TestTheSealOfAFrozenCopyThatWasGivenUpDropsNoPublish`, in `internal/server/core`.

## Cost

There is a new request to the metadata. Consumers of a deleted queue, and publishes that race with the deletion, hear of it one commit of the metadata later. While the metadata has no majority, such a publish waits and is then nacked.

## Attack

By an independent tester, at `8c08065`. 1,852 deletes raced with 40,513 confirmed mandatory publishes while nodes were killed and frozen. Every count agreed, and every consumer was cancelled. The frozen copy that was given up was not staged.
