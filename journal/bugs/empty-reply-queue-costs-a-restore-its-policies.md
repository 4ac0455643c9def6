# One exclusive queue makes a restore leave out its vhost's policies

Status: open

## How it showed

An independent check of restores restored into a new cluster where a client had an empty exclusive queue. The vhost's policies and defaults were listed and left out, with exit code 0. An alternate exchange was missing, so a later publish was dropped.

## Cause

[Such a queue counts as in use](restore-sets-a-policy-over-server-named-queues.md), and `restorable` does not ask whether a policy could match it.

## Fix

Not attempted. Try listing those queues in the catalog, and leaving out only the policies that would govern one.

## Test

`backup`: `TestAClientsQueueKeepsOutNoPolicyThatCannotMatchIt` is expected to fail.
