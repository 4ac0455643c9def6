# A drain that was accepted does not end if its queues outgrow the room that it was to use

Status: open

## How it showed

The README had mentioned this without a test, as a review of the known issues found. A drain is accepted, and publishers add to a queue before its copy has moved.
The only node that could take that copy then has no room for it. The drain waits, and status raises `no_room`. No message is lost, and the queue keeps all its copies.

[Two causes](bug-backlog-grows-on-disk.md) that needed [no growth](bug-move-begun-again-and-again.md) are fixed.

## Cause

A drain is checked against the sizes that the queues have when it is asked for. Nothing keeps that room for it.

## Fix

None yet. Consume the backlog, add a node, or `drover undrain`. The drain goes on by itself once there is room.

The publishers of a queue that has yet to move could be held once it would no longer fit. That was not tried: it would stop applications that have room, for the sake of a drain that can wait.
Nothing can help if another program takes the room.

## Test

`sim`: `TestAnAcceptedDrainEndsThoughItsQueueGrowsMeanwhile`, which is expected to fail. It passes if the queue grows by 1 MiB in place of 8.

## Cost

None.
