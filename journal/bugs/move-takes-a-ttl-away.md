# After a TTL policy is lowered, a move takes the older messages' TTL away

Status: open

## How it showed

An independent check of restores lowered a TTL from 20 s to 5 s, and moved the queue with `migrate` or `republish`. Its 100 messages never expired.

## Cause

[One mark](movers-give-old-messages-a-ttl.md) stands both for no TTL and for a longer one.

## What is fixed, and what is left

The mark carries the seconds that are left, and the target gives them to the message. They run again from its arrival.
To let such a message take the queue's lower TTL was simpler, but would drop it early.

`republish --queue` with another queue's name sends none, so that a rescue drops nothing: such a message has only its own `expiration` there.

## Test

`interop`: `TestAMessageStillExpiresIfItIsMovedAfterItsQueuesTTLWasLowered`.
`salvage`: `TestAMessageKeepsItsLongerTTLInANamedQueue` is expected to fail.
