# A repeated restore skipped a queue that its first run had made

Status: fixed

## How it showed

An independent check of upgrades and backups interrupted a restore with `--if-not-empty=skip` during its import, and sent one message to a new queue. The repeat exited with 0, and 0 of 100 messages were back.

## Cause

A new queue entered the record only after the whole import.

## Fix

The record has a digest of each missing queue from the start, until those queues are held.

## Test

`backup`: `TestARepeatDoesNotSkipAQueueThatItsImportHadMade`.

## Cost

Eight bytes for each such queue, during the import.
