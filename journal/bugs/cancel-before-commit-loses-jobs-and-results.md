# A cancel before the commit lost an auto-delete queue's jobs and their results

Status: fixed

## How it showed

In an independent check of applications, a worker did 20 jobs of an auto-delete queue in one transaction, cancelled its consumer and committed. It got 406, and neither a job nor a result was left. v0.4.0 stored the results, and no release had this bug.

## Cause

The fix of [a late commit](late-commit-repeats-its-result.md) refused every commit with a deleted source. That bug had come from taking an idle session for a deleted queue, and a true delete needed no refusal.

## Fix

A source that is deleted, by its seal or the metadata's word, drops out of the commit. If the commit learns that on its way, it withdraws from its targets and starts over. The next source that exists makes it atomic, and with none it only publishes.
A delivery that is known to have gone back still fails the commit.

## Test

`broker`: `TestACommitAfterTheCancelThatDeletesItsSourceStoresItsResults`, `TestACommitGoesOnWithoutItsDeletedSources` and `TestTheNextSourceAnswersForOneThatIsDeleted`.

## Cost

Before cluster version 4, [a delete can hide that a job went back](delete-hides-that-a-job-went-back.md).
