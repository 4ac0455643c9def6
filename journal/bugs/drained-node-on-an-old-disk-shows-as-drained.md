# A drained node that returns on an old disk shows as drained before it has erased that

Status: open

## How it showed

An independent check of drains drained a running node, and started it again on its disk of before the drain. `/v1/status` showed it as live and drained while bodies were on that disk.
That lasted about 0.1 s with 3,000 copies, in five tries of five, and about 1 s on a dense node under load. `converged` was false meanwhile, and the node erased them unasked. No message is lost.

## Cause

[A drain reopens](returned-leaver-is-drained-before-it-has-erased.md) only for a node whose record lacks the note that it has erased. This one has the note, and its `Join` does not say that the disk is older.

## Fix

None yet. The note could name the run that erased, so that a disk which lacks that run reopens the drain. That changes what an entry does.

## Test

`core`: `TestADrainedNodeOnAnOldDiskIsNotLiveAndDrainedUntilItHasErased` is expected to fail.
