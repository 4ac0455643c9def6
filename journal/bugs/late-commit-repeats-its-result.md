# A late commit stored its result again, and got `tx.commit-ok`

Status: fixed

## How it showed

In an independent review of the design, a worker outlasted its consumer timeout, another did its job, and the first committed 70 s later. The job left two results, and neither was flagged.

## Cause

The node had forgotten its idle session with the source. The commit took a closed session for a deleted queue, skipped the ack, and ran as one that only publishes.

## Fix

A commit whose delivery is known to have gone back has no effect, whatever became of the session or the queue. See [the design](../commits-fail-closed.md).

## Test

`broker`: `TestACommitOfAJobThatWentBackHasNoEffectHoweverLateItComes` and `TestADeleteDoesNotExcuseTheCommitOfAJobThatWentBack`.

## Cost

At first it also refused a commit whose source was truly deleted, which [lost results](cancel-before-commit-loses-jobs-and-results.md).
