# A delete with `if-empty` and a commit both succeeded, and the job and its result were gone

Status: fixed

## How it showed

The project's records admitted it for results that are not mandatory. An independent check of those records showed it in two ways: with the delete 0.2 s after `tx.commit` while the source stood still,
and with the delete between the publish and the commit. v0.3.0 had only the second, although our journal said otherwise.

## Cause

A commit did not ask a queue to expect its result if that had lately had no limit. And letters were routed only at the commit, where one whose queue had gone looked like one that nobody wants.

## Fix

Every target is asked. A transaction also notes each letter's queues when it is published, and its commit has no effect if one of those has been deleted. See [the design](../commits-fail-closed.md).

## Test

`broker`: `TestAQueueIsNotEmptyWhileAnyResultIsOnItsWay` and `TestACommitFailsIfATargetWasDeletedSinceThePublish`.

## Cost

Every atomic commit waits for four entries in turn, where most waited for three. Each message of a transaction is routed once more.
