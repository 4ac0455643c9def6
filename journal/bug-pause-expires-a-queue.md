# A pause of its nodes made a queue expire early, with its messages.

Status: fixed

## How it showed

Found by an independent tester of [the fix for a handover](bug-handover-forgets-an-outage.md). Thirty queues had an expiry of 30 s, and two or three of their three nodes were paused for 20 s. From 20 to all 30 were deleted about 10 s after they had come back.
Kills and cuts did no harm. The fault was older than that fix.

## Cause

A leader noticed that it had been frozen only if the deadline had passed meanwhile. The test's pause was longer than the expiry.

## Fix

A node whose loop has stood still for 2 s starts the wait again for each such queue that it leads, or comes to lead within 10 s.

## Test

`sim`: `TestAQueueDoesNotExpireWhileItIsDown` has two more cases. The one in which all nodes are frozen fails without the fix.

## Cost

Each such standstill costs an entry for each of those queues, and they expire later.
