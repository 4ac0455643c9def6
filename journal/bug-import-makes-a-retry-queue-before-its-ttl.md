# An import can make a retry queue a moment before its TTL, if an existing queue shares the policy

Status: open

## How it showed

Found by reading, while [a find of an independent tester](bug-import-sets-limits-before-routes.md#attack) was mended. A file has a new queue that takes dead letters, and gives it a TTL by a policy.
That policy also matches an existing queue which has no TTL yet, is to end with another policy, or has its letters redirected by it.
A message that reaches the new queue during the import then has no TTL. If nobody consumes the queue, later ones wait behind it. Nothing is lost.
In the first two cases, other queues under that policy are without their TTL for the same moment.

To take those messages out of the queue ends the wait. To avoid it, give the new queue a policy of its own, or an `x-message-ttl`.

## Cause

The new queue needs the TTL before its bindings are made. The existing queue must not have it until they are, or its letters would expire into nothing. One policy cannot do both, and the import prefers the wait to the loss.

## What is left to try

The import could give the new queue a temporary policy of its own, and delete that at the end. To refuse such files would refuse many ordinary exports.

## Test

`TestANewRetryQueueHasItsTTLThoughItSharesItsPolicyWithAQueueThatHasNone`, in `internal/server/admin/rabbit`, is expected to fail.

## Cost

None.
