# A start that failed on a read error ended in a panic.

Status: fixed

## How it showed

Found by the simulator: `SickDisks` seed 71010018, at `37202d1`. A node could not read one copy's checkpoint, and panicked where it should have said so and tried again.

## Cause

The copies that had been opened before it were due to run at the end of that turn. The metadata's copy then called on parts of the node that had not been made.

## Fix

If `multiraft.Host.Start` fails, no copy runs.

## Test

`multiraft`: `TestNoCopyRunsAfterAStartThatFailed`. The seed passes with this change alone.

## Cost

None.

## Attack

By an independent tester, at `ae7e48a`. A real node was started 13 times with read errors injected from different points on. In seven starts it could not read a checkpoint, said so and kept running. None panicked, and afterwards it started and every queue had its count. The older build did not panic under the same faults either, so this shows no regression, and does not show the fix.
