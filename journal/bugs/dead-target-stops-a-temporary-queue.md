# A queue with one unreplicated copy stops if the target of its move dies while both vote

Status: fixed

## How it showed

It is what remains now that such a queue is [no longer deleted](dead-target-deletes-a-temporary-queue.md). The queue, its publishers and the drain wait for the target or for an operator.

## Cause

The source is no majority of the two voters.

## Fix

The source's steward recovers the queue by itself, with the steps of `drover recover`. So nothing new is sent or stored, and it works before an upgrade is finalized.

The target can commit nothing alone until the source has acknowledged its own demotion. If the source's log lacks that entry, it has all that was confirmed, and goes on once it has had no leader for 5 s and the target is down.
Otherwise the target may have confirmed more. The source then waits until the target is given up, which is when a queue that had arrived there would be deleted whole. A target that returns sets its copy aside.

To hand the one vote over in a single step would not help. Some moment always remains at which the source has let go, and cannot know whether the target has heard.

## Test

`core`: `TestADrainEndsThoughATargetFailsWhileBothVote`, with a cut, a pause and a power cut on either side of the demotion, and the target's return. It replaces a test of the controller, whose nodes have no steward.

## Cost

As after any recovery, the queue's messages are flagged as redelivered.
