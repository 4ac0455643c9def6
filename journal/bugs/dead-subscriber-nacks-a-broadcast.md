# A dead subscriber's full `reject-publish` queue nacked a broadcast for up to five minutes

Status: fixed

## How it showed

It was found by reading, and then shown in simulation and on real nodes. The node of an auto-delete queue's consumer falls silent, and the queue fills. Each publish with a route to it was nacked until the queue ended, and each such transaction failed. Nothing was lost.

## Cause

The queue [awaits its consumer](../../docs/compatibility.md#temporary-queues), whose node may only be paused or cut off.

## Fix

A gateway marks a message that was published to a fanout, or that an exchange has routed to several queues. A queue takes such a message beyond its limit while it exists only for awaited consumers: it is auto-delete, or its `x-expires` has passed.

| design | why not |
|---|---|
| End the queue sooner, or confirm what it drops | A subscriber that returns would miss confirmed messages. |
| Let every publish pass | A job that was sent to this queue alone would be confirmed and then deleted with it. A nack lets its publisher keep it. |
| Let dead letters pass too | They wait safely in their source, and hold up no other target. |

On real nodes, with the subscriber's node paused for 15 s, the last nack came after 5.8 s, where they used to go on. The subscriber then got all 141 confirmed messages.

## Test

`core`: `TestADeadSubscribersFullQueueNacksNoBroadcast`, and the others in `broadcast_test.go`.

## Cost

Such a queue can pass its limit by five minutes of broadcasts. The limits of its vhost and its disks still hold. If the subscriber returns, publishes are nacked until it has worked the excess off.
For the first 5 s of silence the consumer still counts as a slow one, and the limit holds. The mark adds two bytes to each queue's command, and needs cluster version 4.
