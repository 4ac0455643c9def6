# A queue expired early, with its messages, if its first leader after an outage handed over at once.

Status: fixed

## How it showed

Found by `TestAQueueDoesNotExpireWhileItIsDown`, when another change had moved the course of its seed 1. A queue with an expiry of 20 s had no majority for 15 s. It was deleted 5 s after it had come back.

## Cause

The first leader after an outage starts the wait again with an entry. This one handed over within 5 ms, before it had proposed that. Its successor had known a leader just before, and so saw no outage.

## Fix

For 10 s after a copy has been without a leader, or has met its first since its node started, it starts the wait again if it comes to lead.

## Test

That test, which fails without the fix. It now has 20 seeds, and passed 100.

## Cost

The restart of its leader's node can start a queue's wait for its expiry again. So it may expire later, and never earlier.

## Attack

By an independent tester, at `ae7e48a`. On three real nodes, 30 queues with an expiry of 30 s all outlived an outage of 20 s by a kill of two nodes, a kill of all, or a cut between all, and all expired about 36 s after it. Without an outage, or with one node paused, they expired as they should. The handover within milliseconds was not staged on real nodes. But if two or three nodes were paused for those 20 s, 20 to 30 of the 30 queues were deleted early, in four runs of four. The older build does the same: a pause is noticed only if it outlasts the queue's deadline.

The pause has [an entry of its own](pause-expires-a-queue.md).
