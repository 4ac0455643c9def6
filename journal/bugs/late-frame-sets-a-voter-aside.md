# A late frame from a lost run made a sound voter set all its files aside

Status: fixed

## How it showed

[An earlier fix](lagging-voter-sets-itself-aside.md) left this as a possibility, and a scene in the simulator then showed it in 8 runs of 8. A voter of the metadata sends a frame to a node that has yet to join, and the frame is held up.
The voter's disk is put back in time, and catches up. The voter is cut off, the newcomer joins, and the frame arrives. When the two next speak, the voter takes its disk for a second history.

## Cause

A member's mark of a lost run proves that the member joined before the disk went back. That holds only if the frame was sent after the join, and the newcomer went by when it had arrived.
A reading of the code had concluded that `Mesh.admit` drops such a frame. It does only once the newcomer has heard the voter's new run.

## Fix

The first word from the metadata names each node's latest run. The newcomer takes no position from a frame of an earlier one.

We did not use `Mesh.LearnBoot` for that. It would also have the newcomer echo runs that it has never heard, and the failure detector reads that echo.

## Test

`sim`: `TestALateFrameOfALostRunCostsAVoterNoFiles`.

## Cost

Eight bytes for each peer, and a comparison for each frame. No format changes.
