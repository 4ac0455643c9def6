# `--recreate-empty` emptied a queue that a forgotten node held whole

Status: fixed

## How it showed

It was a known issue, and an independent check staged it. The metadata was recovered from a voter that had missed a node's joining. That node held a queue's last copy, and was paused.
`recover --accept-loss --recreate-empty` warned of such nodes, emptied the queue in the same run, and exited with 0. The 50 messages were set aside when the node returned.

## Cause

The operator had given up the nodes that the command listed. Nothing that ran knew of the other.

## Fix

Such a queue is refused until the operator adds `--no-other-nodes`, which says that the status lists every machine. Only the operator can know that.

## Test

`cli`: `TestAQueueThatAForgottenNodeMayHoldIsNotEmptiedWithoutAWordOnThat`.

## Cost

One more flag, after a recovery or a waiver of the metadata. If it is given wrongly, the node's copies are set aside as before.
