# A queue expired a few seconds early when its nodes were paused in turn.

Status: fixed

## How it showed

Found by an independent tester of [the fix for a pause](pause-expires-a-queue.md). A leader was resumed just as the only running node was paused. Its queues went 6 to 7 s early, with their messages, in 4 runs of 4.

## Cause

The leader started the wait again when it was resumed, and did not notice for 16 s that it had no majority. Its entry was committed at the end of the outage, with the time of its beginning.

## Fix

A leader starts the wait again if an entry has taken 2 s or more to commit. It does so at most twice in a row, lest many idle queues keep a slow cluster busy.

## Test

`sim`: `TestAQueueDoesNotExpireWhileItsNodesArePausedInTurn`. Without the fix, two of its first six seeds fail. In the tester's scene all 30 queues now go after their 30 s. An independent tester, at `16b0e82`, saw nothing expire early in six runs, and did not try slow disks.

## Cost

Such a queue expires later after a slow commit.
