# In a drain of hundreds of queues, a small one can take the room that the drain needs

Status: fixed

## How it showed

A review of the verdicts asked what [the bound on earmarks](../earmarks.md#what-is-left) costs. It was staged in simulated time, and not on real nodes.
One node of four was drained, and its only target had 8 MiB to spare. Another program filled that disk for 18 s, and meanwhile the smallest queue was offered 16 MiB.
Beside 10 larger queues the drain ended. Beside 300 it had not ended five minutes after the room was back, which breaks P157.

## Cause

Only the 256 largest earmarks name their queue. A queue that has no name among them, and for the moment no target, reserves nothing for its growth. Nor is its earmark kept while it fits nowhere.

## What was tried

With a bound of 100,000 the scene passes. That only moves the bound, and every node is sent and saves the whole list after each plan, so it was not kept.
With a bound of 0, three of the older scenes fail too: a queue grows while room is made for it, a target is filled, and a node that was roomy dies. So an unnamed queue is probably unprotected in each of those.

## Fix

[Each node is told the earmarks of its own queues](../earmarks.md#each-node-gets-its-own), so every earmark names its queue. The same scene with placement groups showed two relatives, which are fixed there too.

## Test

`sim`: `TestADrainOfManyQueuesKeepsTheRoomOfItsSmallest`, `TestADrainKeepsTheRoomOfAPlacementGroupThatIsSplit` and `TestTheGrowthOfAQueueInAPlacementGroupIsReservedInADrain`. Each failed before its part of the fix.
