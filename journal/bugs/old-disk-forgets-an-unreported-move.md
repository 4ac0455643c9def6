# An old disk led a temporary queue that had moved away before the metadata heard of it

Status: fixed

## How it showed

It was suspected by reading [an earlier fix](old-disk-founds-a-queue-again.md), and then shown in 20 of 20 simulated runs. A queue with one copy moved, and its target was cut off before it could report that.
The source came back with an old disk, and began a second history without the queue's messages. It made no difference whether that disk had no copy or an earlier one.
With [a fix for disks that are known to be old](old-disk-replaces-a-moving-temporary-queue.md), it still showed in 2 of 20 runs in which the other nodes restarted too.

## Cause

A copy in doubt waits for every node that the record names. For a temporary queue the steward waived them all at once, as if such a queue could never be elsewhere.
A disk that goes back within its last run, and that no peer exposes, looks like one that has only lost power.

## Fix

Whatever the doubt, it waives a holder that has not answered only once that is down and given up. That is when a queue there would be deleted, and the rule by which [a source goes on without a dead target](dead-target-stops-a-temporary-queue.md).
Nothing new is sent or stored.

A further condition on founding, as in the earlier fix, would have missed the disk that still has a copy.

## Test

`sim`: `TestAnOldDiskAwaitsTheTargetOfAMoveWhoseEndWasNotReported`. `TestATransientQueueGoesOnOnceTheTargetThatItAwaitsIsGivenUp` shows that the wait ends.

## Cost

If the source of such a move loses power and its target is dead, the queue and its publishers wait for `--repair-after`, or for an operator while repair is held back.
