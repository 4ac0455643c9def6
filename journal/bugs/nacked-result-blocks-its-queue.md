# A job whose result was always nacked, and whose worker then crashed, never reached its delivery limit

Status: fixed

## How it showed

An independent check of [the fix for refusals](refusals-use-up-a-workers-attempts.md) gave one job a result that its queue always refused. That job stayed first, and none behind it was done. No release had this.

## Cause

A worker that left within 2 s of a refusal was never charged, since a charge could drop a good job.

## Fix

Under cluster version 4 [it cannot](unseen-refusals-use-up-attempts.md). So such a job is spared only for five minutes from the first time, on each node.
To charge at once would move a whole backlog to the quarantine because its target was full for seconds.

## Test

`broker`: `TestAJobWhoseResultIsAlwaysNackedIsChargedOnceThatHasLastedAndCannotDropIt`.

## Cost

During a longer fault, what such workers hold is dead-lettered or quarantined every five minutes.
