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
