# An accepted drain can still run out of room, if a queue grows while room is being made for it, or amid faults

Status: open

## How it showed

The storm `GrowingDrains` fills small disks as soon as a drain is accepted. With [reservations](../room-ledger.md), 86 of its first 90 seeds pass. In the other four the drain waits for room, and status says so.

## Cause

In one seed, the copy waited while [room was made](../making-room.md) for it. Such a copy has no target in the metadata, so nothing reserves room for it, and its publishers go on.
In the other three, every copy had been placed, and faults and further moves for disk space followed. Their cause has not been traced.

## What is left to try

The planner could name the node that it is clearing in the queue's record, so that the leader reserves room there. Until then, consume the backlog, add a node, or `drover undrain`.

## Test

`sim`: `TestAnAcceptedDrainEndsThoughAQueueGrowsWhileRoomIsMade`, which is expected to fail. The storm runs only with `-seeds`.
