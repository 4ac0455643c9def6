# A drain gives up the room of a queue that has no leader

Status: fixed

## How it showed

`TestAnAcceptedDrainKeepsItsRoomThroughAFault` failed in CI, once other fixes had changed its course. Another queue's flood took the target's disk up to the reserved room. One plan then found that the copy no longer fitted, the earmark went, and the flood took the rest. The drain never ended.

## Cause

A copy that fits nowhere kept its earmark only on a node that had died or filled. In that one plan the target reported 2.0 MB more of other files, as much as the flooded queue held. That is what a spill looks like, which has the bodies in the log and in a cold file at once.

## Fix

A queue without a leader keeps its earmark for the same minute. It cannot have grown, so the lack of room may pass.
Any other queue keeps it for 10 s, if the node has lost more room since the last plan than the queue has grown.

To keep every earmark for 10 s was tried first. It held the publishers of a drain that had been planned by an old size, and never fitted.

## Test

`sim`: that test's scenes "the queue has no leader" and "the target looks fuller for a moment, as in a spill".

## Cost

If another program takes a target's room for good, publishers there are held for 10 s longer.
