# A commit dropped one result, because a redeclared queue took another

Status: fixed

## How it showed

An independent check of applications published two results to one queue by two bindings. The queue was declared anew with one of them, and the commit succeeded without the first result.

## Cause

The commit asked whether a queue of that name had agreed to any message.

## Fix

The scout notes which messages met each name, as up to 32 ranges. If the queue that it met is not the one that answers, each of them must be taken.

## Test

`broker`: `TestACommitIsCheckedForEachOfItsMessages`.

## Cost

Beyond 32 ranges the last one takes in other messages too. That can fail a sound commit, without effect, but only if its queue was deleted.
