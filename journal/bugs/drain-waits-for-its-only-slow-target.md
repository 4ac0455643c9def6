# A drain does not end while its only possible target is seconds behind

Status: open

## How it showed

It follows from [the fix for stale copies](stale-copy-is-promoted.md). In simulated time, with four nodes and a target whose syncs take 4 s, the leaver is still draining after two minutes. Status names the target.

## Cause

A copy is promoted only if it has all that was applied 3 s ago, since the queue would otherwise have no copy to spare. A target that is always further behind never is, and no other node keeps the copies in distinct racks.

## Fix

None yet, and none was tried for v0.8.0. The leader could hold its publishers back until that copy has caught up, which would stall them for seconds. The operator can add a node, or drain with `--allow-shared-racks`.

## Test

`core`: `TestADrainEndsAlthoughItsOnlyTargetIsSecondsBehind` is expected to fail.
