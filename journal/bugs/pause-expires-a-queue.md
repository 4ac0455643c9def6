# A pause of its nodes made a queue expire early, with its messages.

Status: fixed

## How it showed

Found by an independent tester of [the fix for a handover](handover-forgets-an-outage.md). Thirty queues had an expiry of 30 s, and two or three of their three nodes were paused for 20 s. From 20 to all 30 were deleted about 10 s after they had come back.
Kills and cuts did no harm. The fault was older than that fix.

## Cause

A leader noticed that it had been frozen only if the deadline had passed meanwhile. The test's pause was longer than the expiry.

## Fix

A node whose loop has stood still for 2 s starts the wait again for each such queue that it leads, or comes to lead within 10 s.

## Test

`sim`: `TestAQueueDoesNotExpireWhileItIsDown` has two more cases. The one in which all nodes are frozen fails without the fix.

## Cost

Each such standstill costs an entry for each of those queues, and they expire later. One of 1 to 2 s can count too, so on a node that keeps standing still they may not expire at all.

## Attack

By an independent tester, at `86b0d54`. At `86b0d54`, on three real nodes, none of 30 queues with an expiry of 30 s went early after two or all nodes had been paused for 20 s, and all expired afterwards. So it was after pauses of 2.5 s and 3 s, with nodes that resumed 5 to 20 s apart, with a kill of one node as the others resumed, and with two or three disks frozen for 20 s. One case is left. If a leader resumes just as the only running node is paused, it takes up to 16 s to notice that it has no majority, and its queues went 6 to 7 s early in four runs of four. The cost is also a little more than stated: a pause of under 2 s can start the wait again. With one node paused for 1.8 s in every 8 s, 4 and 10 of its 10 queues were still there after 60 s, where the older build had expired all after 32 s.

The pauses in turn have [an entry of their own](pauses-in-turn-expire-a-queue.md).
