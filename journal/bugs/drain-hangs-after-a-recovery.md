# After `recover --metadata`, the drain of the dead nodes never ended

Status: fixed

## How it showed

An independent check of idle queues recovered from a copy that had missed a drain. 18 to 79 of 1,500 queues stayed blocked, with a false reason, and some kept a dead voter.

## Cause

Their leaders had moved in the lost entries, to nodes that their placement groups did not name. Only a group's own nodes hear of its placement.

## Fix

Such a queue leaves its group at the next plan. Its record then goes to every node that reports a copy.

## Test

`controller`: `TestAQueueThatIsLedFromOutsideItsGroupGetsAPlacementOfItsOwn`.
