# A start failed if it had to keep two unreadable files in one second.

Status: fixed

## How it showed

The simulator found it, with seed 63002077 of SickDisks. A node exited because the directory for a file with bad sectors existed already. Nothing was lost.

## Cause

Such a directory is named for the second and the file's salt. A file whose header cannot be read has no salt.

## Fix

The name moves on to the next second that is free. The seed passes with that change alone.

## Test

`TestFilesThatAreKeptInOneSecondGetDirectoriesOfTheirOwn` in `internal/raft/wal`.

## Cost

None.

## Attack

By an independent tester, at `57976e6`. Only read, and its test run.
