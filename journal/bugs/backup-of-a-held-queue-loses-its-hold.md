# A backup made during an unfinished restore comes back without its hold

Status: open

## How it showed

An independent check of upgrades and backups backed up a queue that a restore held for its missing route. That backup was complete. Its restore held nothing, and 50 messages expired into no route.

## Cause

A backup names a gap for an unfinished import, but not for an unfinished restore.

## Fix

Not attempted. Try a gap for each queue that is still when it is captured.

## Test

`backup`: `TestAQueueThatWasHeldInItsBackupIsHeldAgain` is expected to fail.

## Cost

None.
