# A queue with confirmed messages was deleted because its nodes had been down

Status: fixed

## How it showed

An orderly restart that took longer than `x-expires` deleted a queue that had had a consumer until then. A durable auto-delete queue, which had never had a consumer, went when its node was off for longer than `--repair-after`.

## Cause

Time without a leader counted as time without use. Every auto-delete queue counted as temporary, so it had one copy, which a timer gave up.

## Fix

The wait for `x-expires` starts again when the queue has had no leader for 2 s, or its leader finds the expiry that long overdue ([queuehost/outage.go](../../internal/queue/queuehost/outage.go)). A durable auto-delete queue is replicated and kept like any other durable queue.

## Test

`sim`: `TestAQueueDoesNotExpireWhileItIsDown` and `TestADurableAutoDeleteQueueOutlivesTheNodeThatDeclaredIt`.

## Cost

An unused queue expires later after an outage. Queues' entries have a new op. Durable auto-delete queues have three copies.

## Attack

An independent check reran the scenes, which pass, and saw the first test fail when the wait did not start again. It found that a queue could [expire soon after a declare](declare-of-a-queue-that-is-ending.md) that the metadata had answered, which is fixed.
