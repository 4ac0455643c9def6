# A node died with the reader of its log, and froze if that stalled

Status: fixed

## How it showed

An independent check of outside services closed the other end of a node's standard error. One mistyped password then killed the node with SIGPIPE. With a full pipe, adding a user stopped all of its queues.

## Cause

The event loop wrote its own lines. Go ends a program at a broken standard error unless the program ignores that signal itself.

## Fix

The node ignores SIGPIPE, and a goroutine writes the log. A caller waits up to 10 ms for its line, and after that nobody waits until the reader has caught up. A log that never waits would be simpler, but would lose the last lines before a crash.

The audit's lines have a bound of their own in memory. Dropped lines are counted: the node warns of `log_dropped`, and the log gives both counts once it can be written.

## Test

`logsink`: all. `cli`: `TestAProcessOutlivesTheReaderOfItsLog`.

## Cost

A line takes a handover to another goroutine. No publish logs one.
