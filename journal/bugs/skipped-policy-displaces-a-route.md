# A policy that RabbitMQ would skip takes a queue's dead-letter exchange away

Status: fixed

## How it showed

An independent check of policies set a catch-all `queue-mode: lazy` above a policy with a dead-letter exchange. A quorum queue dropped 20 of 20 expired messages. RabbitMQ skips the first policy, and keeps them. v0.4.0 drops them too, and `migrate` copies such policies without a note.

## Cause

Drover applies the policy of highest priority, whatever the queue's type.

## Fix

Under cluster version 4 a queue's match has a third name: the policy that RabbitMQ would apply. The queue keeps all that it had, and takes that policy's route if it has none. The finalization matches all queues again.

A displaced `reject-publish`, `at-least-once` or higher delivery limit costs messages in the same way. A new queue takes those too, where its arguments and its own policy say nothing. An older one does not, since it may rely on what it does.

| option | verdict |
|---|---|
| Take the whole policy that RabbitMQ would | Built in `55dc9bd9`, and taken back. A live queue lost its keys and its `reject-publish`, and took the lower policy's expiry. A restore lost 40 of 50 messages |
| Also take a routing key for an exchange that the queue has already | Not built. It would send letters that arrive today to a key that may have no binding |
| Fill in only what keeps messages | **Chosen.** The limits that a queue is spared are worked out first, so the new route brings none back |

## Test

`policy`: `TestAPolicyThatRabbitMQSkipsDisplacesNoSafeguard`. `interop`: `TestAQueueFollowsTheRouteOfAPolicyThatASkippedOneDisplaces`.

## Cost

Such a queue is matched twice, and its record has one more name.
