# A queue with one unreplicated copy is deleted if the target of its move dies while both vote

Status: fixed

## How it showed

An independent tester of drains drained a running node with 300 non-durable queues, and killed or paused a target while some had both nodes as voters. A minute later those were deleted with their messages, in 4 runs of 4, and the drain exited with 0.

Under cluster version 4 such queues are replicated, and the tester's scene found none left on the source. It remained until an upgrade is finalized and, by reading, for an exclusive queue that moves.

## Cause

The source is no majority of the two voters, so `tracker.forfeit` counts it as unable to carry on, and deletes the queue once the target is given up.

## Fix

While both vote, the queue is kept for as long as the node with the older copy runs.

## Test

`controller`: `TestATemporaryQueueOutlastsATargetThatDiesWhileBothVote`.

## Cost

The queue and the drain [waited for the target](dead-target-stops-a-temporary-queue.md), until that was fixed too.
