# After a TTL policy is lowered, a move takes the older messages' TTL away

Status: fixed

## How it showed

An independent check of restores lowered a TTL from 20 s to 5 s, and moved the queue with `migrate` or `republish`. Its 100 messages never expired.

## Cause

[One mark](movers-give-old-messages-a-ttl.md) stands both for no TTL and for a longer one.

## Fix

The mark carries the seconds that are left, and the target gives them to the message. They run again from its arrival.
To let such a message take the queue's lower TTL was simpler, but would drop it early.

At first `republish --queue` with another queue's name sent none, so that a rescue dropped nothing. It now sends them too, and the queue decides: it gives the longer of those and its own TTL.
A queue without a TTL gives none, as for any other moved message. So a rescue still drops nothing.

## Test

`interop`: `TestAMessageStillExpiresIfItIsMovedAfterItsQueuesTTLWasLowered`.
`salvage`: `TestAMessageKeepsItsLongerTTLInANamedQueue`. `queue`: `TestWhatIsLeftOfAMovedMessagesTTLOnlyLengthensItsQueues`.
