# A committed result was dropped if its queue ended before it arrived

Status: fixed

## How it showed

An independent check of applications broke the connection of an auto-delete queue's consumer beside busy workers. 4 to 7 of 113 mandatory results had `commit-ok`, and were nowhere.

## Cause

The source found that the result's queue was gone, and kept the result only if a tool had brought it.

## Fix

It now sends it to the quarantine, unless it is a broadcast. That also holds if another queue has a copy, as beside a hash exchange. [the design](../a-message-needs-a-reason-to-go.md) says why the ended queue does not wait for it instead.

## Test

`broker`: `TestAResultWhoseQueueEndsBeforeItComesIsKeptUnlessItIsABroadcast` and `TestAHashedResultIsKeptForItsWorkerThoughAnotherQueueHasACopy`.

## Cost

The source cannot tell how the queue ended. So a reply is kept too if its requester leaves in order in the milliseconds between a commit's two steps.
