# An alternate exchange's spare copy can lack the redelivered flag, and can return to the queue that has the original

Status: open

## How it showed

An independent check paused a subscriber's node for 25 s. The exchange's alternate parked messages for 2 s, and then dead-lettered them back.
Each of 50 results of transactions was delivered twice from one queue with de-duplication, both times unflagged. Where a consumer rejected the spare copies into that wait, each round added a copy. v0.4.0 delivered each once.

## Cause

What matches only [unattended queues](dead-workers-queue-swallows-its-share.md) also goes to the alternate exchange, each time it is routed.
Only a plain publish is then flagged. A dead letter's targets and the address of a transaction's result do not carry `MayRepeat`. De-duplication lets dead letters pass.

## What is left to try

Nothing was built, for lack of time. `Route.HasSpareCopy` would have to reach the forwarder's parcels from `survey.route`, and the stored address from `atomicCommit.results`, and the flag would have to outlast each later death.
The spare copy stays meanwhile. Without it the message is lost if the subscriber is dead, and with it alone a paused subscriber misses the message.

## Test

`core`: `TestASpareCopyThatReturnsToItsQueueIsFlagged` is expected to fail.
