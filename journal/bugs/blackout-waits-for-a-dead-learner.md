# After a blackout, a queue that was in the middle of a move waits for a learner that had died before.

Status: open

## How it showed

A rack of twelve nodes was being drained beside a dead node, and then the power failed. All the others returned, and 13 of 1,000 queues waited for the dead one, although it was only a learner of theirs.
Nothing is lost. Status names the node, and `drover proceed-without` ends the wait.

## Cause

After a blackout a copy waits for every node that the queue has had or is to have a copy on, since its voters may have moved it there and then gone back in time.
It spares one that all the others have excused. But a new target that has no copy yet excuses nobody: it may have had a copy, led the queue with the dead node, and forgotten that.

## What was tried

We made answers say whom their sender has excused, which ended the wait for 71 of the 84 queues that had it at first. That is part of [another fix](blackout-waits-for-long-dead-nodes.md).

A second attempt found a further cause. In the test's scene the group has already removed the dead learner, which stays a holder until the move ends. The copies then share nothing with it, so they have lifted their suspensions.

| change | seeds of the test's 12 that still wait |
|---|---|
| A suspension is kept for as long as its node is down. | 12 |
| A target that has no copy counts as having excused the dead node. | 12 |
| Both. | 2 |

We kept neither, since by reading the second can lose messages. The old voters may have moved the queue to the target, which led it, added the returned learner, and confirmed messages with it while the third copy was off.
If the target's disk and those of the voters that had left then go back, only one of the queue's copies has failed, and every answer is as it is here. The model's usual searches did not catch that change.

A third way was only reasoned through. Once a committed configuration has the record's generation, no later leader promotes a node that is not desired, so a holder that is neither desired nor a voter could be spared.
That holds only while the metadata has not gone back, which is just what a blackout leaves in doubt. The lost entries may have desired the learner again, and the history above then loses its messages as before.
It would also leave the wait for a queue that has yet to act on its new placement.

It is a wait with a remedy, and [the last fix of such a wait](restored-machine-keeps-its-receipt.md) brought a loss. It matters only with a named `--anchor-dir`: without one, a blackout waits for every dead holder anyway.

## What is left to try

The target would have to suspend nodes with which it shares no queue, and keep on its disk whom every verdict has excused, so that it can say so for a copy that it lacks.
Every node would then register again whenever any node dies or returns, and the rule would need its own scene in the model.

## Test

`TestAQueueResumesAfterABlackoutBesideADeadLearnerWhoseSuccessorHasNoCopyYet`, in `internal/server/core`, is expected to fail.

## Cost

None.
