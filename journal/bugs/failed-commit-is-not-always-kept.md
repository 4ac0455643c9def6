# The result of a deleted queue's job is lost if its commit cannot reach the quarantine

Status: fixed

## How it showed

[The fix for refused commits](refused-commit-loses-a-deleted-sources-result.md) listed cases in which it keeps nothing. An independent check of requeues and failed commits added [an orderly stop](orderly-stop-loses-a-waiting-commits-results.md), which is fixed.
In each of these a worker holds a job whose queue is deleted, and neither the job nor its result is left. The worker never gets `tx.commit-ok`.

- The client leaves, or its node stops, while the quarantine is down, the metadata is out, or the vhost stores twice its `max-stored-bytes`.
- The worker's node crashes before the messages are stored, as while the commit waits for a target.
- The channel closes during the commit, before its node has learned of the delete.
- The transaction never gets as far as a commit, as when a publish is refused for want of a permission.
- The cluster does not have version 4 yet.

The test shows the first. The others are known by reading.

## Cause

The delete takes the job, although a worker holds it. Until a queue has saved the result, that is only in the memory of the worker and of its node.

## What was weighed

None of these was built. The fix is close to the last, but keeps only the jobs of workers that fail.

| option | why not |
|---|---|
| Go on trying after the client has left | A node's memory would fill with commits that nobody waits for, and a crash would still lose them. |
| Pass the vhost's limit without a bound | One user could [fill the disks](failed-commits-pass-a-vhosts-bound.md). |
| Keep a message that is refused for want of a permission | The user could then store without that permission. |
| Have a delete put the jobs that workers hold in the quarantine | It would mend every case, but each delete of a busy queue would leave messages that its user meant to drop. |

## Fix

[A queue now closes, and is sealed later](../closed-queues.md). It keeps a job that a worker holds, so no result has to be saved from a node's memory. This needs cluster version 5.

## Test

`broker`: `TestADeletedQueuesJobOrItsResultIsKept`, and `TestAHeldJobOfADeletedQueueIsKeptOnlyIfNobodyChoseToDropIt`.
