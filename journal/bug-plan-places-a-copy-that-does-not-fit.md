# A plan places a copy where it does not fit, and status does not say that room is missing.

Status: open

## How it showed

Two changes that only shifted the simulator's timing each made a seed of `TestADrainThatDoesNotFitWaitsAndSaysSo` fail. An independent check then found that 3 of its first 150 seeds fail without them.
The dry run refuses the drain, but the plan places the copy all the same. The move waits, and status has `moves_blocked` but not `no_room`. Nothing is lost.

## Cause

Not proven. In one seed the plan used a size for the queue that was out of date, 1.5 MiB where it held 2.1. No later plan took the placement back.
A single ledger of room, in which an accepted move reserves its bytes at the target, would decide this in one place.

## Test

`sim`: `TestADrainThatDoesNotFitAlwaysSaysSo`, which plays seeds until one fails, and is expected to fail.
