# A restart in the middle of a drain has far more copies moved than the drain needs

Status: open

## How it showed

With 24,000 queues, [19,700 copies moved in place of 12,000](../one-pace-for-moves.md). In simulated time, a restart of 2 s has 249 copies made where the leaver has 128.

## Cause

A restart looks like a death, so the planner sends the copies that were on their way to that node elsewhere after half a second. Evening out later brings them back.

## Fix

None yet, and none was tried for v0.8.0. A node that returns could take back the moves that have not begun.

## Test

`core`: `TestARestartInMidDrainMovesNoMoreCopies` is expected to fail.
