# After `recover --recreate-empty`, a backup that was restored before added nothing

Status: fixed

## How it showed

An independent check of upgrades and backups found it by reading. The restore exited with 0, and left the queue empty.

## Cause

A recreated queue keeps its group, and the record of the first restore said that this group was filled.

## Fix

If a queue has been recovered and its own receipts no longer cover the backup, the restore lists it, names `--again`, and exits with 1. It does not fill it unasked, since the messages may have been consumed before the loss.

## Test

`backup`: `TestAQueueThatWasRecreatedEmptyDoesNotCountAsRestored`.

## Cost

None.
