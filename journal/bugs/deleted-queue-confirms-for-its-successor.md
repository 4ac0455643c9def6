# A deleted queue with one copy confirmed messages for its durable successor

Status: fixed

## How it showed

An independent check of routing deleted a vhost while the node of its non-durable queue was cut off, and made it again with a durable queue of that name. A new connection to that node then got 100 confirms, and the durable queue had none of those messages.

## Cause

A replicated queue is sealed before its name is free. A temporary one was not, and its node went on using its cached record. The same held for an exclusive queue that was displaced by a declare, or that ended with its node's lease.

## Fix

A non-durable queue is now [replicated](../replicating-non-durable-queues.md), and so is sealed. For the temporary queues that remain, every voter of the metadata remembers which were deleted without a seal.
The leader gives such a name to a replicated queue only once the old queue's node has heard of the deletion, or has been given up or drained.

[A lease has since taken the place of giving up.](island-confirms-for-a-namesake.md)

## Test

`core`: `TestNoDurableQueueGetsTheNameOfAnExclusiveOneThatStillConfirms`.

## Cost

Such a declare gets 541 for up to `--repair-after` if the node is dead.
