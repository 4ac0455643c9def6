# A move from RabbitMQ or v0.4.0 gives old messages a TTL that they never had

Status: open

## How it showed

An independent review staged what [the fix between two Drovers](movers-give-old-messages-a-ttl.md) left, with a source that reported cluster version 3. Two messages were older than their queue's TTL policy. `migrate` exited with 0, and both expired at the target. RabbitMQ was not run.

## Cause

Such a source does not show whether a message has its queue's TTL.

## What is left to try

Nothing was built. To refuse every queue with a TTL policy would stop moves that lose nothing. To give none of its messages the TTL would deliver stale ones, and would keep those of a retry queue from ever coming back.
The mover could do the latter only for a queue without a dead-letter exchange, or ask for consent.

## Test

`interop`: `TestAnOldMessageGetsNoTTLByAMoveFromAnOlderSource` is expected to fail.
