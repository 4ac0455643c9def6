# One exclusive queue makes a restore leave out its vhost's policies

Status: open

## How it showed

An independent check of restores restored into a new cluster where a client had an empty exclusive queue. The vhost's policies and defaults were listed and left out, with exit code 0. An alternate exchange was missing, so a later publish was dropped.

## Cause

[Such a queue counts as in use](restore-sets-a-policy-over-server-named-queues.md), and `restorable` does not ask whether a policy could match it.

## What is fixed, and what is left

The catalog names the clients' classic queues that have no policy. Such a queue keeps out only a policy that would change its settings, other than by a dead-letter route.
The policies which that one could outrank stay out with it, since they would govern what they never did.

Any other client's queue still counts as use of the vhost, and so does each on a node of v0.4.0, which names none.
Whether the queue is empty is not asked: its count may be out of date.

## Test

`backup`: `TestAClientsQueueKeepsOutOnlyPoliciesThatCouldHarmIt`.
`TestAClientsQueueCostsNoOtherQueueItsPolicy` is expected to fail.
