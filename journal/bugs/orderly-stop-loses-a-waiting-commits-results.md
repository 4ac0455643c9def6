# An orderly stop loses the results of commits that wait with a job of a deleted queue

Status: fixed

## How it showed

An independent check of requeues and failed commits sent SIGTERM to a node whose workers' commits waited for a target, with jobs of a deleted queue.
With a full target 7 of 7 results were lost, and with one that was down, 10 of 10.

## Cause

A commit saw that its channel had closed only at its next attempt, up to 2 s later, or 30 s for a target that is down. The process had exited by then, and never waited for [the quarantine](refused-commit-loses-a-deleted-sources-result.md).

## Fix

The close itself sends the commit's unsaved messages to the quarantine, if a source is known to be deleted. A node that stops waits for that, within the 10 s that it gives the last acks.
To end the commit when the eviction begins would fail commits that finish within the eviction's 10 s today.

A crash still loses them, and so does a quarantine that is down: see [what is not kept](failed-commit-is-not-always-kept.md).

## Test

`broker`: `TestAWaitingCommitsMessagesAreKeptAsSoonAsItsClientIsEvicted`. The node's wait has no test of its own, and was checked on real processes.

## Cost

A commit whose channel closes may still succeed. Its messages are then both in their queues and in the quarantine.
