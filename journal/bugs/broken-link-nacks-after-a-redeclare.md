# A broken link can nack a publish to a queue that has just been declared again

Status: fixed

## How it showed

[The black-box check](../black-box-check.md) saw three such nacks in one run, and the guarantees then gained an exception to P32. That seed did not show it again on real nodes.
In simulated time it comes in 12 of 12 seeds. The link from the queue's leader to the publisher's node breaks, and another client deletes the queue and declares it again. The next publish is nacked, although its node reaches the new queue.

## Cause

The node sends the publish to the old queue, and the refusal is lost. [It then cannot tell](../sessions.md) whether that queue took the message and delivered it. To pass it on could repeat it unflagged.

The nack is true, since it only says that the message is not known to be saved. Nothing is lost.

## Fix

The node [routes such a publish again](../closed-queues.md#a-publish-that-meets-an-end), and flags it, since the old queue may have delivered it.

## Test

`core`: `TestAPublishFollowsARedeclaredQueueThoughALinkIsBroken`.
