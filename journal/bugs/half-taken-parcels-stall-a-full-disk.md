# With a few MiB free, a retry loop can stop although its messages would fit

Status: open

## How it showed

The test of [the loans](../loans.md) was given a second round of rejects. With 2 MiB free on each disk, 768 messages of 8 KiB then stopped. None is lost.

## Cause

The two queues held 1,017 letters between them, so 249 were stored twice, and those took all that was free.
By reading, a source frees a parcel's letters only after its target's final verdict, and a target that runs out of room in the middle gives none. Each queue then keeps letters that the other has taken, and waits for the other.

It takes a disk with less free than one parcel for each queue of the loop: a very small one, or one that another program has filled.

## Fix

Make room on the disk. A larger loan cannot help, since nothing is left to lend. A target without room should end the parcel where it is, as a full queue does. That changes what an entry does, and has not been built.

## Test

`sim`: `TestABacklogGoesTwiceRoundARetryLoopWithTwoMebibytesFree`, which is expected to fail.

## Cost

None.
