# A restart set the files of purged queues aside, and a drain then left them on the disk

Status: fixed

## How it showed

An independent check of storage purged 800 idle queues while a node was stopped. The node returned, and was restarted a second later. It made 567 set-aside directories, and its drain left the purged messages there. v0.6.0 passed.

## Cause

The sweep at a start sets aside the files of any replica that the log does not know. It took "known" to mean "has opened a cold space", and a seat without blocks opens none.
Such a copy frees its old files as it boards, and a stop could come before that had ended.

## Fix

The sweep asks the host whether it has a seat of that name. A seat is a committed checkpoint that names no block, so it is the evidence that freeing needs.
A tombstone at each boarding would also have done, but would bar the replica from waking.

It costs one lookup for each queue that has files, once in a run.

## Test

`core`: `TestARestartFreesTheFilesOfQueuesThatWerePurgedAndHaveBoarded`. Its first form made the disk refuse to delete, and passed without the fix: the node counted as full, and its copies moved away.
