# A client that reconnected within half a second of its node's death was refused its own exclusive queue.

Status: fixed

## How it showed

Found by an independent tester of clients. The declare got 405 after 3 s, in 24 runs of 24. Java's recovery, with an interval of 250 ms or less, then received nothing.

## Cause

The conflict was worked out before the node was known to be down, and was answered after the wait for the queue's counts.

## Fix

If the owner's node is down by then, the declare is made again.

## Test

`core`: `TestAnExclusiveQueueCanBeDeclaredAgainJustAfterItsNodeHasDied`. The tester's 30 declares succeed, and the Java client gets its 10 messages at every interval.

## Cost

None. That declare still takes 3 s.

## Attack

By an independent tester, at `f2c8017`. Holds. The finder's 30 declares succeed, and Java gets 10 of 10 at every interval. A live owner's queue is still refused with 405, and a passive declare takes nothing from a paused owner. An ordinary declare takes it after 3 s, and the owner then gets 320, as documented.
