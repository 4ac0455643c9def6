# Queues stayed on two racks beside a node of the third, and status did not say that it lacked room

Status: fixed

## How it showed

`Cramped` seed 52009021 at `2a9eb30` never came to rest. The only node of one rack had set its old log aside, and had 471 KiB free.

## Cause

That is short of the node's alarm, but within the margin that moves keep. The planner was right to send it nothing, since a copy would have filled it.
But no `disk_full` was raised, and `shared_racks` named no node. So nothing told an operator that deleting those files would end it.

## Fix

The planner reports the nodes that would give some queue another rack if they had room, and `shared_racks` names them.
The simulator's operator [acts on that](../test-changes.md#the-simulators-operator-and-nodes-without-room). Its check of racks is unchanged.

## Test

`TestStatusNamesTheNodeWhoseLackOfRoomKeepsAQueueOnTwoRacks`.

## Cost

None.

## Attack

By an independent tester, at `8c08065`. Only read, and no fault was seen. None was attacked on real processes.
