# Consumed messages stayed in the cold files of a copy that had fetched them, and nothing freed them.

Status: fixed

## How it showed

A seed of `TestAmbush` ended with seven cold files of an empty queue. Erasing the copy would not have taken them either.

## Cause

A copy that cannot write a spill from its log fetches the blocks. Some had come, and were consumed before the rest came. They were due to be freed, but the files keep every block of a pending spill.
When the spill was complete, nothing looked at them again.

## Fix

A spill that is complete has its dead blocks freed.

## Test

`TestBlocksThatDieWhileTheirSpillIsFetchedLeaveTheDisk`.

## Cost

None.

## Attack

By an independent tester, at `8c08065`. Only read, and no fault was seen. None was attacked on real processes.
