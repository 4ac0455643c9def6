# One exclusive queue made a restore leave out its vhost's policies, and report success

Status: fixed

## How it showed

An independent check of restores restored into a new cluster where a client had an empty exclusive queue. The vhost's policies and defaults were listed and left out, with exit code 0. An alternate exchange was missing, so a later publish was dropped.

## Cause

[Such a queue counts as in use](restore-sets-a-policy-over-server-named-queues.md), and `restorable` does not ask whether a policy could match it.

## Fix

The catalog names the clients' classic queues that have no policy. Such a queue counts as use of its vhost only if a policy would change its settings, other than by a dead-letter route.
All of the vhost's policies and defaults [then stay out together](restore-sets-limits-without-their-route.md).

Any other client's queue still counts as use of the vhost, and so does each on a node of v0.4.0, which names none.
Whether the queue is empty is not asked: its count may be out of date.

Whatever is left out for that reason now makes the restore exit with 3, and so does each repeat until it is there. That holds for a vhost's defaults too.
A restore of one queue does so only if that queue, or an exchange that it is bound to, would behave otherwise.

To fail only beside a client's queue lost. A repeat finds the vhost in use by the restored queues, and would report success. So would a restore after applications have declared theirs.

## Test

`backup`: `TestAClientsQueueKeepsOutAllOfAVHostsPoliciesOrNone` and `TestARestoreOfOneQueueLacksOnlyThePoliciesThatWouldChangeIt`.
`interop`: `TestARestoreFailsUntilAPolicyThatAClientsQueueKeptOutIsBack`.

## Cost

A restore into a vhost whose policy was deleted on purpose exits with 3, where it exited with 0.
