# A queue that the metadata forgot in the middle of a move could be cut to fewer copies for a while.

Status: fixed

## How it showed

By reading, while we aimed `drover recover` at the step with [reserves](reserves.md). It has not been seen in a run.

## Cause

A copy gives the recovered metadata its queue back, and wants it where its voters are. That left out the reserves. The leader could then remove them, before the planner had made up the number.

## Fix

The copy names all of its own side.

## Test

`TestAQueueThatIsForgottenInMidStepKeepsItsNumberOfCopies`. It checks only the choice of nodes.

## Cost

None.
