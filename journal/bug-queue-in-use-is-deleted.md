# A queue with confirmed messages was deleted because its nodes had been down

Status: fixed

## How it showed

An orderly restart that took longer than `x-expires` deleted a queue that had had a consumer until then. A durable auto-delete queue, which had never had a consumer, went when its node was off for longer than `--repair-after`.

## Cause

Time without a leader counted as time without use. Every auto-delete queue counted as temporary, so it had one copy, which a timer gave up.

## Fix

The wait for `x-expires` starts again with each new leader. A durable auto-delete queue is replicated and kept like any other durable queue.

## Test

`sim`: `TestAQueueDoesNotExpireWhileItIsDown` and `TestADurableAutoDeleteQueueOutlivesTheNodeThatDeclaredIt`.

## Cost

An unused queue expires later if its leader changes, and each change costs such a queue an entry. Durable auto-delete queues have three copies.
