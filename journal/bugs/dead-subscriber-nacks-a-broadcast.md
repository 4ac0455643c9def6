# A dead subscriber's full `reject-publish` queue nacks a broadcast for up to five minutes

Status: open

## How it showed

It was found by reading, and then shown in simulation. The node of an auto-delete queue's consumer falls silent, the queue fills, and each publish with a route to it is nacked until the queue ends. Nothing is lost.

## Cause

The queue [awaits its consumer](../../docs/compatibility.md#temporary-queues), whose node may only be paused or cut off.

## What was tried

Nothing was built. To end the queue sooner, or to confirm what it drops, loses messages of a subscriber that returns. To let it grow breaks the limit that its application has set.

## Test

`core`: `TestADeadSubscribersFullQueueNacksNoBroadcast`, which is expected to fail.
