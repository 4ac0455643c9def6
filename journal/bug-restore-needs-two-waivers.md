# The restore of a whole cluster of eight needed `drover proceed-without` twice.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. The first command named all eight nodes, as the runbook says, and freed the metadata. The copies on the nodes that were not its voters went on waiting.

## Cause

The command gave up only the named disks that were awaited or silent. While the metadata waits, the other nodes do not answer for their queues, so nothing is yet known to wait for them.

## Fix

If the command gives up a disk that the metadata waits for, it also gives up each named node that runs. Their answers are still awaited, and only their being old is excused. A name that also stands for an awaited or silent disk means that disk alone.

## Test

`core`: `TestOneWaiverEndsTheRestoreOfAWholeCluster`. `registrar`: `TestARunningNodeThatNothingAwaitsIsWaivedOnlyWhileTheMetadataWaits`.

## Cost

None.
