# One backup from a fast clock made `prune` delete the newer ones

Status: fixed

## How it showed

An independent check against the documents of S3 dated one summary a day ahead. `prune --keep 1` deleted the next backup, and `restore` brought back 100 of 200 messages.

## Cause

Backups were ordered by the clock of the command's machine.

## Fix

Each takes a serial above all that the store has, and names those without one that it follows.

## Test

`backup`: `TestBackupsAreInOrderWhateverTheClocksSay`.

## Cost

Up to 64 more IDs in a summary, beside those of v0.4.0. `--full` now lists the store too.
