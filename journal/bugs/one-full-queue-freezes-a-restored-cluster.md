# One full queue kept every restored queue still

Status: fixed

## How it showed

An independent check of the operator's tools backed up a full queue that drops its head, while its consumer held five more. The restore and its repeats exited with 1, and none of 50 retries in another vhost came due.

## Cause

The five would have pushed others out, so the restore stopped there. It released either all of its queues or none.

## Fix

A queue with the same limit takes them all, and keeps the excess until its next publish. An unfinished restore releases each queue that is filled and has its route. [The design](../restore-under-a-hold.md) has the options.

## Test

`internal/server/backup`: `TestAFullQueueThatDropsItsHeadIsRestoredWhole` and `TestAQueueThatCannotBeFilledHoldsOnlyThoseThatNeedIt`.

## Cost

One number in the snapshot of a restored queue. A limit that is lowered meanwhile also waits for the next publish.
A queue that can expire stays held until the whole restore ends, even if it is unrelated, since it could otherwise go with its messages before its clients are back.
