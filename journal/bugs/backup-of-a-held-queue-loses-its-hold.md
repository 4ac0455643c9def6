# A backup made during an unfinished restore comes back without its hold

Status: fixed

## How it showed

An independent check of upgrades and backups backed up a queue that a restore held for its missing route. That backup was complete. Its restore held nothing, and 50 messages expired into no route.

## Cause

A backup names a gap for an unfinished import, but not for an unfinished restore.

## Fix

Each queue that is still at its capture is a gap. So the backup is partial, and its restore needs `--accept-loss`.
Even then, a letter that finds no route [goes to the quarantine](restore-forgets-that-routes-may-be-missing.md).

To hold the queue again lost, since only the first backup knows which routes would end that hold.

## Test

`backup`: `TestABackupOfAQueueThatARestoreHoldsIsPartial`.

## Cost

No backup of a held queue is complete until its restore is finished or released.
