# A spill of scattered messages from a page that was not yet written took quadratic time on the loop

Status: fixed

## How it showed

An independent check of [packed pieces](waiting-spills-take-memory.md) found it by reading, and timed the function alone. To copy every second message of 8,192 took 730 ms in each of three runs on loaded cores. It was not seen on a running node.

## Cause

For each of its pieces, the new spill went through all pieces of the old one. That was always so, but packing made each step several times as costly. A plain list that stopped at the match took 30 to 49 ms.

## Fix

The search goes on where it last stopped, and ends at the match. The same copy takes 0.9 ms.
That first fix still started again for each piece that came in falling order. A search that has to go back now notes its position at every sixteenth piece, and starts from the nearest of those.
The notes take three bytes a piece, and only while the one spill is copied. To unpack each source would take 24.

## Test

`cold`: `TestASlicerFindsEachByteInAnyOrder` checks the answers, `TestASlicerUnpacksFewPiecesForEachExtentInAnyOrder` the work, and `BenchmarkASpillOfScatteredMessagesFromAPendingOne` shows the time.

## Cost

None.
