# A commit whose source was deleted and whose target was full lost both job and result

Status: fixed

## How it showed

We found it by reading, and then staged it. A worker cancels the last consumer of an auto-delete queue, and commits. One target is full, so the commit fails, and the job cannot come again.

## Cause

A refusal is safe only because the job comes again. The commit also gave up its room before it started over without its source, so another publisher could take that room.

## Fix

After a target has failed a commit, the gateway asks the sources too. If one is deleted, the commit tries again for as long as its channel lasts (`broker/orphans.go`).
A commit that is left without a source keeps its room until its messages are stored. We did not let it pass the limit, since any client can delete a queue of its own.

The commit still fails for a missing exchange or permission, and if it is too large to be atomic. The client is told, and the job is gone with its queue, as is any unacknowledged message.

## Test

`broker`: `TestACommitWhoseJobsCannotComeAgainWaitsForRoom` and `TestNoPublisherTakesTheRoomOfACommitWhoseSourceIsDeleted`.

## Cost

A refused commit adds one small entry to each source. If a source is down too, the refusal comes a few seconds later.
