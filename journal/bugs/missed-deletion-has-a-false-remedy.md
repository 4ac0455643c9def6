# A queue whose deletion a recovery had missed stayed blocked, and status said that this passes by itself

Status: fixed

## How it showed

An independent check of old leads recovered the metadata from a voter that had been killed just before 16 queues were deleted. Seven got no leader. Status advised nothing, `recover --all-blocked` found nothing,
and `drover recover` called a sound node's data old or damaged.

## Cause

The restarted copy waited, rightly, because another had been erased and no configuration said why. But there were only two words for a wait: for a silent node, and for an old disk.
The metadata's leader took this one for the first kind, saw that the node was up, and expected its answer. The diagnosis took it for the second.

## Fix

It has a reason of its own, in status, the warning and the diagnosis. `recover --all-blocked` selects it.

## Test

`core`: `TestAQueueWhoseDeletionARecoveryMissedIsOneToRecover`.

## Cost

None.
