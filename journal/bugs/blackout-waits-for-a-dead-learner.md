# After a blackout, a queue that was in the middle of a move waits for a learner that had died before.

Status: fixed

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

## Fix

The third way was built after all, because the objection to it was wrong. Lost entries of the metadata may have desired the learner again, but they may just as well have desired any other node that is dead now.
Nobody waits for such a node, and the history above loses the same messages with it, after the same failures. Those include a majority of the metadata's voters going back in time, which the promises exclude. So the wait protected nothing that is promised.

A copy whose committed configuration has the record's generation now takes as holders only the desired nodes and that configuration's members (`Queue.HoldersAfter`). Every later member is one of those, or is desired by a later record.
That is all that the model assumes: its holders are the members of the last committed configuration, so it has checked this rule from the start. Nothing is stored or sent, and no anchor is needed.

A leader removes a dead learner without waiting for a turn, even while moves are paused. A queue whose move had not begun has no learner to remove, and acts on its new placement only in its turn.
Until then a blackout still makes it wait for the dead target, as [the guarantees](../../docs/internals/promises.md#when-copies-wait) say. One entry would end that, but it would wake all those queues at once whenever a target dies.

## Tests

In `internal/server/core`, `TestAQueueResumesAfterABlackoutBesideADeadLearnerWhoseSuccessorHasNoCopyYet` passes unchanged.
In `test/sim`, `TestOldCopiesWaitForHoldersThatArePlacedToLeave` restores copies that know only an earlier generation, and `make planted` takes the comparison out.

## Cost

None.
