# A drain gives up the room of a queue that has no leader

Status: fixed

## How it showed

`TestAnAcceptedDrainKeepsItsRoomThroughAFault` failed in CI, once other fixes had changed its course. Another queue's flood took the target's disk up to the reserved room. One plan then found that the copy no longer fitted, the earmark went, and the flood took the rest. The drain never ended.

## Cause

A copy that fits nowhere kept its earmark only on a node that had died or filled. We did not trace why the target looked too full for that one plan.

## Fix

A queue without a leader keeps its earmark for the same minute. It cannot have grown, so the lack of room may pass. A queue with a leader may still lose it so.

## Test

`sim`: that test's scene "the queue has no leader".

## Cost

None.
