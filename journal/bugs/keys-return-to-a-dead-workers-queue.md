# A dead worker's queue took its share of the jobs again before it ended

Status: fixed

## How it showed

An independent check killed the node of a worker whose queue had an `x-expires` of 10 s. Its keys moved after 15 s, and came back after 35 s. The queue then expired with 174 of 1,111 confirmed jobs.
So it did behind a random or alternate exchange, and so did an auto-delete queue for as long as its dead letters waited.

## Cause

A queue was [unattended](dead-workers-queue-swallows-its-share.md) only while it awaited consumers, and its expiry had passed. To give them up ended the first and started the second again. So did an outage.

## Fix

A queue records that it would have expired, and only a use or another `x-expires` clears that. An auto-delete queue stays unattended while it waits for its letters, if its consumer left by a failure.
To end the queue at once instead would leave a worker that has just restarted no time to come back to its messages.

## Test

`core`: `TestAQueueStaysUnattendedUntilItEnds`. `queue`: `TestOnlyAUseEndsTheWaitOfAnUnattendedQueue`.

## Cost

A queue whose consumer is given up before its `x-expires` has passed is never unattended, and takes its share until it expires. Those jobs [go to the quarantine](dead-workers-queue-still-confirms.md).
