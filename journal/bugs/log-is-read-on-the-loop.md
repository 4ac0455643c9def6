# The log reads entries and checkpoints on the event loop

Status: open

## How it showed

[Two new tests](../faults-of-the-machine.md#no-file-on-the-loop) look for file calls in a turn. Both found these reads, in plain drains.

## Cause

Raft's storage is synchronous. When the log's cache lacks an entry that is to be applied, sent to a follower or searched for a change of members, `wal.Stream.Entries` reads it at once. Some readers of checkpoints do the same.
If that read hangs, the whole cell stands still, and its peers take it for paused.

## Test

`wal`: `TestEntriesAreNeverReadOnTheLoop` is expected to fail. The simulator and `TestNoFileIsTouchedOnAnEventLoop` make an exception for these reads.
