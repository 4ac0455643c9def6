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

## Attack

By an independent tester, at `f25eda3`. Holds, and no waiver reached a node that was not named. One command ended the restore of eight nodes. A node that was off and not named was still awaited, and its queues lost nothing. A named node that ran on its current disk was heard, and its queues lost nothing. A later rollback of two nodes in the same run waited for a new waiver. One sentence under "Fix" says too much: a named node's answer is awaited only while it runs. When it was killed just after the command, eight queues went on without the 80 messages that only it had (2 of 2), where the earlier build waits. The command's warning covers that, and the messages were set aside when the node returned.
