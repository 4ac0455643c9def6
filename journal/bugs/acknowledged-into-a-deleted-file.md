# A copy acknowledged messages into a file that had been deleted

Status: fixed

## How it showed

In the simulator, a segment that had been prepared but not yet used was deleted. The log then wrote to it, and a restart lost those entries.

## Cause

Writes and syncs go on succeeding after a file has lost its name.

## Fix

A sync counts only if the file is still under its name afterwards, in the log and in cold files. See [file-names](../file-names.md).

## Test

`TestNoSyncRestsOnAFileThatHasLostItsName`.

## Cost

One more system call for each sync.
