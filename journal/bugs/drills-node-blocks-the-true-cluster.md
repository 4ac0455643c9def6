# A node from a restore drill that has kept the secret blocks all publishers of the true cluster

Status: open

## How it showed

It is the cost of [the fix for two histories](two-histories-confirm-in-silence.md), and an independent review staged it in simulated time. A node joined a cluster that had been started from copies of the disks, and later reached the true one.
Publishers there were blocked. That lasts until an operator runs `drover proceed-without`. Nothing is lost.

## Cause

True voters see of a drill's node just what restored voters see of a true one.

## Fix

None yet. To serve on was tried first, and let two histories confirm side by side. A drill that uses another secret, as the runbook says, cannot reach the true cluster.

Two ways to tell the histories apart were reasoned through, and neither holds. The true cluster may have been running when the drill's node joined, but restored voters can run beside the true cluster while a node joins that.
And the true disks have gone further in the run from which the backup was taken, but not if it was taken while they were off. Both histories then start from the same bytes, and only the operator's intent makes one of them true.

In one attempt, a node counts as a rival only while its own history has a leader. A drill that has ended then blocks nobody, and restored voters beside a running cluster are still blocked.
But restored voters go on confirming after a later member has reached them alone, and flag no delivery. That fails `TestAHistoryThatMeetsAMemberOfAnotherConfirmsNothingUntilAnOperatorChooses` and `TestEveryDeliveryIsFlaggedWhileThereAreTwoHistories`.

## Test

`core`: `TestADrillsNodeBlocksNoPublisherOfTheTrueCluster`, which is expected to fail.
