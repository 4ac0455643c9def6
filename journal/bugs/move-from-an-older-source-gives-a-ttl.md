# A move from RabbitMQ or v0.4.0 gives old messages a TTL that they never had

Status: fixed

## How it showed

An independent review staged what [the fix between two Drovers](movers-give-old-messages-a-ttl.md) left, with a source that reported cluster version 3. Two messages were older than their queue's TTL policy. `migrate` exited with 0, and both expired at the target. RabbitMQ was not run.

## Cause

Such a source does not show whether a message has its queue's TTL.

## Fix

Such a queue fails before a message is taken, also in a dry run, if the target's TTL is shorter than the one in its arguments, which every message has.
The ways out are to take the TTL out of the policy, or `--allow-new-ttl`.

To move all of its messages without a TTL lost: stale ones would be delivered, and those of a retry queue would never come back.

An independent check of restores took the TTL off a retry queue, as the first message advised, and its jobs never came back. A queue whose dead letters reach another is no longer refused, since its TTL drops nothing.

## Test

`migrate`: `TestAPolicysTTLHindersAMoveOnlyIfItWouldDropMessages`.
`interop`: `TestAnOldMessageGetsNoTTLByAMoveFromAnOlderSource` and `TestRabbitMQKeepsMessagesThatMayBeOlderThanTheirTTLPolicy`.

## Cost

A move that would lose nothing needs that decision too.
