# A drain waits for a very slow node that is to become a voter of the metadata

Status: open

## How it showed

An independent check of half-dead machines drained a voter of six nodes. The only node for its seat took 2.7 s for a sync. The queues moved in under a second, and the drain had not ended after 200 s.
Status names that node. A disk that hangs for good costs only 0.4 s. v0.5.0 did the same.

## Cause

A node whose syncs take over 2 s is down for a moment in each, so its copy never becomes ready. But it is never down for long, so it keeps its seat.

## What is fixed, and what is left

During a drain, a node that is already known to be slow gets no fourth or fifth seat. To deny it that seat at all times left clusters with a failing disk on three voters, which five seeds of the simulator refused.

If the drain begins before the verdict, the node has the seat. `MetaVoters` is told only where the metadata is wanted, and so cannot tell it from a slow voter that has its copy and should keep it.
The cure is to tell it the holders too. That is untried. Stopping the slow node ends the drain.

## Test

`placement`: `TestADrainGivesASlowNodeASeatOnlyIfThreeAreNeeded`. `TestADrainTakesBackTheSeatThatASlowNodeCannotFill` is expected to fail.
