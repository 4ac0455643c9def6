# A drain of a worker's node ended its auto-delete queue, and dropped its jobs

Status: fixed

## How it showed

An independent check sent 20 mandatory jobs to a worker's auto-delete queue, and drained that worker's node or sent it SIGTERM. None was left, in v0.5.0 too. After `kill -9` all 20 were in the quarantine.

## Cause

The node closed the connection in order, so the queue took its consumer to have left by choice.

## Fix

A consumer's end now says whether its client had asked for it. If not, [the queue keeps what it keeps for a failed node](../closed-queues.md#what-an-end-drops). This needs cluster version 5.

## Test

`broker`: `TestABrokenConnectionsAutoDeleteQueueKeepsWhatWouldHaveGoneBack`.
