# One bad sector stopped `restore --accept-loss` for all queues

Status: fixed

## How it showed

An independent check of backups had one sector of a pack give EIO. Each run failed, with 100 of 3,000 messages back, and `verify` set no mark.

## Cause

Only a missing file or a wrong checksum counted as damage.

## Fix

EIO and EBADMSG count too, also for a summary. Under `--accept-loss`, so does any error of one chunk that repeats while the store serves the index.

## Test

`backup`: `TestALossyRestorePassesOverABadSector`.

## Attack

An independent check rotted the inode of one old pack, and every command failed as it listed the folder. Such a file is now listed without a size, which makes only its own backups damaged: `TestARottenInodeHidesNoOtherObject`.
