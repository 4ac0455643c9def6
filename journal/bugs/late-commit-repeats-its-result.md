# A late commit stored its result again, and got `tx.commit-ok`

Status: fixed

## How it showed

In an independent review of the design, a worker outlasted its consumer timeout, another did its job, and the first committed 70 s later. The job left two results, and neither was flagged.

## Cause

The node had forgotten its idle session with the source. The commit took a closed session for a deleted queue, skipped the ack, and ran as one that only publishes.

## Fix

That path is gone. A commit whose delivery is no longer held has no effect, whatever became of the session or the queue. See [the design](../commits-fail-closed.md).

## Test

`broker`: `TestACommitOfAJobThatWentBackHasNoEffectHoweverLateItComes` and `TestACommitWhoseSourceIsDeletedHasNoEffect`.

## Cost

A worker whose source is deleted while it holds a job can no longer commit that job's results.
