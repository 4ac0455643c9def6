# Timers ran while a restore filled its queues

Status: fixed

## How it showed

An independent check of backups restored a delay queue whose `x-expires` was shorter than the restore. 0 of 100 jobs arrived. In other runs, 1,250 of 1,600 jobs came behind a newer one of their key, and delayed messages came up to 14 s late and out of order.

## Cause

A restore filled a live system. Its only care was the order in which it took the queues, and it worked out what was left of each delay once, at its start.

## Fix

The metadata [holds its queues still](../restore-under-a-hold.md) until all are filled. That time counts towards no TTL. A delayed message goes back into the line that it was in, with the time at which it entered that.

## Test

`queue`: `TestNothingExpiresInAStillQueueAndItsTTLsThenGoOn` and `TestRestoredDelaysEndOnTimeAndInOrder`. `queuehost`: `TestNoLetterLeavesAStillQueue`. `meta`: `TestARestoreHoldsItsQueuesThroughPoliciesAndSnapshotsUntilItEnds`.

## Cost

A restore needs cluster version 4. One that stops leaves its queues still until it is repeated or released. Each filled queue logs two more entries.
