# An alternate exchange's spare copy can lack the redelivered flag, and can return to the queue that has the original

Status: fixed

## How it showed

An independent check paused a subscriber's node for 25 s. The exchange's alternate parked messages for 2 s, and then dead-lettered them back.
Each of 50 results of transactions was delivered twice from one queue with de-duplication, both times unflagged. Where a consumer rejected the spare copies into that wait, each round added a copy. v0.4.0 delivered each once.

## Cause

What matched only [unattended queues](dead-workers-queue-swallows-its-share.md) also went to the alternate exchange, each time it was routed.
Only a plain publish was then flagged. A dead letter's targets and the address of a transaction's result did not carry `MayRepeat`. De-duplication lets dead letters pass.

## Fix

There is no spare copy any more. At first only a plain publish kept it, and then came twice, flagged, if the spare was dead-lettered back. [Another find](spare-copy-fails-its-publish.md) ended that too.

| design | why not |
|---|---|
| Flag those paths too | Each round of a loop would still add a copy, and a transaction would leave two results. |
| Send them to the alternate alone | A parking queue drops what returns to it by expiry alone, so a paused subscriber would lose them. |

Neither was built.

## Test

`core`: `TestAnUnattendedQueueGetsEachMessageOnce`. On real nodes each of the 50 results came once.
