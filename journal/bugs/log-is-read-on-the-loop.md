# The log reads entries and checkpoints on the event loop

Status: fixed

## How it showed

[Two new tests](../faults-of-the-machine.md#no-file-on-the-loop) look for file calls in a turn. Both found these reads, in plain drains.

## Cause

Raft's storage is synchronous. When the log's cache lacked an entry that was to be applied, sent to a follower or searched for a change of members, `wal.Stream.Entries` read it at once. Some readers of checkpoints did the same.
If that read hung, the whole cell stood still, and its peers took it for paused.

## Fix

On the loop the log [answers only from memory](../loading-the-log.md). Anything else is loaded off the loop, and only the copy that needs it waits.

## Test

`wal`: `TestEntriesAreNeverReadOnTheLoop`. `multiraft`: `TestAHungReadStopsOnlyTheCopyThatNeedsIt` and the rest of its file. The simulator and `TestNoFileIsTouchedOnAnEventLoop` no longer make an exception.

## Cost

An entry that the cache lacks takes a trip to another goroutine and back, for its own queue.
