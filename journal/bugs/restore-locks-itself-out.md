# `--overwrite-definitions` replaced the password that the restore was using

Status: fixed

## How it showed

An independent check of backups named this as a lead. The test that restores the backup of v0.4.0 then stopped with `wrong user name or password`, before any message.

## Cause

The import of users came first, and had the restoring one.

## Fix

That user is imported by itself, after the queues have been released.

## Test

`test/release`: `TestEveryReleasesBackupRestoresWhole`.

## Cost

One more import.
