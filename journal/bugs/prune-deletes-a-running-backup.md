# A prune deleted running backups, and counted on damaged ones

Status: fixed

## How it showed

An independent check ran two loops of backups beside two of `prune --keep 1`. 99 of 221 backups failed, five with a raw error of `renameat`. Another noted that a backup which had failed `verify` still counted as complete.

## Cause

A prune could not tell a running backup from an interrupted one, and the outcome of a verification was not stored.

## Fix

A backup that fails removes its lease. A prune spares one that has its lease, until an hour after its last checkpoint. Any failure first asks whether the backup was deleted, and then says so. A failed verification leaves a mark. With the same four loops, none of 139 backups failed.

## Test

`backup`: `TestAPruneSparesABackupUntilItIsAbandoned` and `TestAPruneDoesNotCountOnABackupThatFailedItsVerification`.

## Cost

A backup that was killed keeps its data for an hour. That hour is by the commands' clocks, and a wrong one can only make a backup fail.
