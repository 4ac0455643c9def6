# A new anchor directory, backup folder or salvage file could be lost in a power cut

Status: fixed

## How it showed

An independent check of outside services traced the system calls, and saw no sync of the parent of any of the three. No loss was shown.

## Cause

Each was made by the standard library, and only the data directory by package `disk`.

## Fix

Both directories are made by `disk.MakeDir`, and the salvage syncs its file's parent.

## Test

`disk`: the test of `makeDurably` in `os_test.go`. Only the trace shows that the three callers use it.

## Cost

None.
