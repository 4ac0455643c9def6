# A drained node that returns on an old disk shows as drained before it has erased that

Status: fixed

## How it showed

An independent check of drains drained a running node, and started it again on its disk of before the drain. `/v1/status` showed it as live and drained while bodies were on that disk.
That lasted about 0.1 s with 3,000 copies, in five tries of five, and about 1 s on a dense node under load. `converged` was false meanwhile, and the node erased them unasked. No message is lost.

## Cause

[A drain reopens](returned-leaver-is-drained-before-it-has-erased.md) only for a node whose record lacks the note that it has erased. This one has the note, and its `Join` does not say that the disk is older.

## Fix

A leaver writes to its own log that it has erased its files, and says so whenever it joins. Under cluster version 7, a drained node that does not say so drains again.
To name the erasing run in the record would not have done, since the old disk is usually from that same run.

## Test

`core`: `TestADrainedNodeOnAnOldDiskIsNotLiveAndDrainedUntilItHasErased`.

## Cost

A node that was drained under an older version, and is restarted just as the upgrade ends, shows as draining for a moment.
