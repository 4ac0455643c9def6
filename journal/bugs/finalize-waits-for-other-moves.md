# `upgrade finalize` waited for moves that had nothing to do with the upgrade

Status: fixed

## How it showed

By reading. Beside a long or paused drain it would time out, and say that some queues lack copies.

## Cause

It waited until every queue was where it is wanted.

## Fix

Status has `cluster_version.carried_out`, which waits only for the non-durable queues that began with one copy. The command waits for that.

## Test

`core`: `TestAnUpgradeIsCarriedOutThoughAnotherMoveWaits`. `TestAClusterIsNotWholeAfterTheUpgradeUntilNonDurableQueuesHaveTheirCopies` shows that it does not come too early.

## Cost

One field.
