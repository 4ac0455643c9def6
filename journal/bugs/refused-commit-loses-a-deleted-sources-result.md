# A commit with a live job, a deleted source and a deleted target loses the deleted job's result

Status: fixed

## How it showed

An independent review staged, in simulated time, what [an earlier fix](large-commit-loses-a-deleted-sources-result.md) left. A transaction has two jobs, each with a result for another queue. The first job's target and the second job's source are deleted.
The client is told that the commit had no effect. The second job cannot come again, and its result is not stored, although its queue exists.

By reading, the same follows if such a commit exceeds `max-stored-bytes`, and if any commit with a deleted source meets a missing exchange or permission.

## Cause

No frame says which job made which message.

## Fix

Every commit fails through one function. Under cluster version 4, that asks the sources whether they still exist. If one does not, it puts the unsaved messages in the quarantine before it answers.
An error of routing, which used to close the channel at once, waits for that too. So does a commit whose channel closes while it is under way, if the delete was known by then.

| option | why it lost |
|---|---|
| Store the other messages, and give the live job back | It [doubled that job's results](deleted-reply-queue-doubles-results.md). |
| Commit without the deleted target | It loses the live job's result instead. |
| Let `move-back` deliver what is kept | Some of it may be a second result of a live job, so an operator must choose. |
| Keep a message that is refused as it is published, for want of a permission | The user could then store without that permission. No commit has begun, so the job is unacknowledged, and goes with its queue as any such job does. |

## Test

`broker`: `TestADeletedTargetDoesNotLoseTheResultOfADeletedJobBehindALiveOne`, and the tests in `remains_test.go`.

## Cost

A commit that fails takes one more entry of each source. A worker that acks replies from deleted queues leaves a copy of its results in the quarantine with each failed commit.
That can take a vhost to twice its limit and one commit more. The answer then waits. [The cases in which nothing is kept](failed-commit-is-not-always-kept.md) are open.
