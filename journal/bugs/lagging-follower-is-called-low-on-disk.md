# One lagging follower blocked its queues' publishers, as "low on disk"

Status: fixed

## How it showed

In an independent check on twelve machines, clients were blocked 1,650 times in 48 s of overload, and status named two disks that were over 70% free. On one machine, a follower with a capped link blocked a publisher for 18 to 21 s.

## Cause

A leader charges each message to the window of every copy's disk, until a round trip has ended. It took a spent window for a lack of room, so a slow round trip looked like a full disk.

## Fix

A follower whose disk is open, and whose round trip takes over 100 ms, is left behind as if it were down. A prompt follower still holds publishers for a round trip, since that is what keeps an almost full disk from being overrun.
If the majority lags, publishes wait, but the reason is "the queue's copies are behind", and no client is told that it is blocked.

## Test

`core`: `TestAFollowerThatLagsHoldsUpNoPublisher` and `TestAMajorityThatLagsIsNotCalledLowOnDisk`.

## Cost

A follower that lags and is also almost full can be sent more than its window. It refuses what it cannot store, as one does that has been down.
