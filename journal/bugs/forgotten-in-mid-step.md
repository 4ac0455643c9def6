# A queue that the metadata forgot in the middle of a move could be cut to fewer copies for a while.

Status: fixed

## How it showed

By reading, while we aimed `drover recover` at the step with [reserves](../reserves.md). It has not been seen in a run.

## Cause

A copy gives the recovered metadata its queue back, and wants it where its voters are. That left out the reserves. The leader could then remove them, before the planner had made up the number.

## Fix

The copy names all of its own side.

## Test

`TestAQueueThatIsForgottenInMidStepKeepsItsNumberOfCopies`. It checks only the choice of nodes.

## Cost

None.

## Attack

By an independent tester, at `8c08065`. Once, the metadata was recovered from a voter that had heard of none of 190 queues, with 69 of them in mid-step. All 176 that had a copy left came back, were wanted on 3 or 5 nodes as before, and delivered every message.
