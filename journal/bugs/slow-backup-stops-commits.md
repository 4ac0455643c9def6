# A slow backup stopped commits for up to 20 s

Status: fixed

## How it showed

An independent check of backups fed a queue with 1.5 MB/s, and backed it up at 2 MB/s. Commits took 5, 10 and 20 s.

## Cause

The hold began with the third pass, however much was left to copy. It lasted while that was copied at the given rate, and doubled each time.

## Fix

Passes without a hold go on until little is left. The hold covers only the snapshots, and ends by itself after 2 s. The slowest commit in the same scene now takes 0.1 s.

## Test

`backup`: `TestABackupHasEachJobOfAPipelineOrItsResult` fails if anything is read under a hold.

## Cost

The last messages are read without regard to `--max-rate`.
