# A job that always had its worker refused something never reached its delivery limit

Status: fixed

## How it showed

An independent check of [the fix for refusals](refusals-use-up-a-workers-attempts.md) gave one job a result that its queue always refused. That job stayed first, and none behind it was done.
Another check did the same with a declare that had other arguments, and a bind to a misspelt exchange. No release had this.

## Cause

A worker whose channel a refusal closed, or that left within 2 s of one, was never charged, since a charge could drop a good job.

## Fix

Under cluster version 4 [it cannot](unseen-refusals-use-up-attempts.md). So such a job is spared only for five minutes from the first time, on each node.
To charge at once would move a whole backlog to the quarantine because its target was full for seconds.
A declare, bind or delete that contradicts what exists is a mistake, and is charged at once, as in v0.4.0.

## Test

`broker`: `TestAJobWhoseResultIsAlwaysNackedIsChargedOnceThatHasLastedAndCannotDropIt`, `TestNoRefusalLetsAJobBlockItsQueueForEver` and `TestAJobThatMakesItsWorkerErrIsCharged`.

## Cost

During a longer fault, what such workers hold is dead-lettered or quarantined every five minutes.
