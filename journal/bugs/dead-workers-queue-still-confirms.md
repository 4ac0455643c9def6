# A dead worker's auto-delete queue still confirms some messages, and ends with them

Status: open

## How it showed

An independent review staged, in simulated time, what [an earlier fix](dead-workers-queue-swallows-its-share.md) left.

- Jobs that are sent just after the worker's node fails are confirmed, although another worker's queue is bound too.
- A mandatory message with no other route is confirmed a minute after the failure, and is not returned.

Both go with the queue.

## Cause

The queue is marked as unattended only about 10 s after the failure. Even then it takes what has nowhere else to go, since its consumer may only be paused, and [must miss nothing](pause-deletes-queue.md).

## What is left to try

Nothing was built. Such a mandatory message could be nacked, but nacks of hashed ones [caused losses](undecided-routes-lose-messages.md). For the first seconds, the queue could give the quarantine what it took after it last heard its consumer.
That would keep every dead subscriber's broadcasts too, unless messages said whether they had another route.

## Test

`core`: `TestJobsThatAreConfirmedJustAfterAWorkersNodeFailsReachAnother` and `TestAMandatoryMessageDoesNotEndWithADeadWorkersQueue` are expected to fail.
