# After a blackout, a queue that was in the middle of a move waits for a learner that had died before.

Status: open

## How it showed

A rack of twelve nodes was being drained beside a dead node, and then the power failed. All the others returned, and 13 of 1,000 queues waited for the dead one, although it was only a learner of theirs.
Nothing is lost. Status names the node, and `drover proceed-without` ends the wait.

## Cause

After a blackout a copy waits for every node that the queue has had or is to have a copy on, since its voters may have moved it there and then gone back in time.
It spares one that all the others have excused. But a new target that has no copy yet excuses nobody: it may have had a copy, led the queue with the dead node, and forgotten that.

## What was tried

We made answers say whom their sender has excused, which ended the wait for 71 of the 84 queues that had it at first. That is part of [another fix](bug-blackout-waits-for-long-dead-nodes.md).

## What is left to try

The target would have to suspend nodes with which it shares no queue, and keep on its disk whom every verdict has excused, so that it can say so for a copy that it lacks.

## Test

`TestAQueueResumesAfterABlackoutBesideADeadLearnerWhoseSuccessorHasNoCopyYet`, in `internal/server/core`, is expected to fail.

## Cost

None.
