# A dry run saw no obstacle to a drain that never ended

Status: fixed

## How it showed

An independent check had five nodes and a queue of five copies. One node was lost, and the drain of another was accepted and stayed blocked.

## Cause

The planner dropped the live copy and kept the lost one, but no live copy is given up beside a dead one that stays. The preview did not know that rule.

## Fix

The planner drops the lost copy too, if three remain. The preview names any copy that stays and is down.

## Test

`placement`: `TestAQueueOfFiveGivesUpALostCopyWithADrainedOne`. `controller`: `TestAPreviewNamesACopyThatStaysAndIsDown`.

## Cost

If the lost node returns, it fetches that queue anew.
