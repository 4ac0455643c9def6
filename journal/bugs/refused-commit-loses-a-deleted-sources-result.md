# A commit with a live job, a deleted source and a deleted target loses the deleted job's result

Status: open

## How it showed

An independent review staged, in simulated time, what [an earlier fix](large-commit-loses-a-deleted-sources-result.md) left. A transaction has two jobs, each with a result for another queue. The first job's target and the second job's source are deleted.
The client is told that the commit had no effect. The second job cannot come again, and its result is not stored, although its queue exists.

By reading, the same follows if such a commit exceeds `max-stored-bytes`, and if any commit with a deleted source meets a missing exchange or permission.

## Cause

No frame says which job made which message.

## What was tried

To store the other messages and give the live job back [doubled that job's results](deleted-reply-queue-doubles-results.md). To commit without the deleted target would lose the live job's result instead.
The messages of such a commit could go to the quarantine. That was not built.

## Test

`broker`: `TestADeletedTargetDoesNotLoseTheResultOfADeletedJobBehindALiveOne` is expected to fail.
