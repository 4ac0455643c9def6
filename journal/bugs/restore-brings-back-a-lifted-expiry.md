# A restore brings back an expiry that a recovery had lifted

Status: fixed

## How it showed

An independent check of upgrades and backups had `recover --metadata` forget the deletion of an `expires` policy. The live queue kept its looser setting. Its restored copy expired with 50 messages, after exit code 0.

## Cause

A restore takes a queue's settings only from the definitions.

## Fix

The messages stay in the backup, and the queue is held, if its snapshot keeps more or has other keys than both the backup's definitions and the cluster's say. The restore exits with 1, and goes on once the policy is put right.

To carry the looser settings over was not built. No definition can express them, so the restored cluster would differ from its own export too.

## Test

`backup`: `TestARestoreBringsBackNoLimitThatARecoveryHadLifted`.

## Cost

At first it also refused a queue [whose policy was tightened during its backup](policy-change-in-a-backup-stops-its-restore.md).
