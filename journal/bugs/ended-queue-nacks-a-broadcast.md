# A broadcast was nacked because one of its queues had ended with its node

Status: fixed

## How it showed

Found by independent testers of upgrades and of the orderly stop. A subscriber's exclusive queue was bound to a fanout, beside a durable queue, and its node went away.
A publisher on another node was nacked as soon as that queue was deleted. To send the message again would repeat it, unflagged, in the durable queue.

## Cause

The queue was deleted through the metadata, so no copy said whether it had taken what had been sent to it. The session reported that doubt as a failure.

## Fix

For a queue that was reached by a binding the doubt does not matter: the message is confirmed whether it came before the deletion or after.
It is still nacked where the two would differ. That is so if it is mandatory and no other queue has it, if an alternate or hash exchange might have sent it elsewhere, or if it was sent to the queue by name.

## Test

`TestAPublishIsNotNackedForABoundQueueThatEndedWithoutAnswering` in `internal/server/core`.

## Cost

None.

## Attack

By an independent tester, at `858eb14`. Publishers on three nodes sent to durable queues beside exclusive ones that came and went, through eight kills and stops. None of 14,700 confirmed messages was missing from the durable queues, and none was nacked or returned.
