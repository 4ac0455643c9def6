# After a TTL policy is lowered, a move takes the older messages' TTL away

Status: open

## How it showed

An independent check of restores lowered a TTL from 20 s to 5 s, and moved the queue with `migrate` or `republish`. Its 100 messages never expired.

## Cause

[One mark](movers-give-old-messages-a-ttl.md) stands both for no TTL and for a longer one.

## Fix

Not attempted. Try carrying what is left of the TTL in the mark, as a restore does.

## Test

`interop`: `TestAMessageStillExpiresIfItIsMovedAfterItsQueuesTTLWasLowered` is expected to fail.
