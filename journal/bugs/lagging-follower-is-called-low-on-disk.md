# One lagging follower blocked its queues' publishers, as "low on disk"

Status: fixed

## How it showed

In an independent check on twelve machines, clients were blocked 1,650 times in 48 s of overload, and status named two disks that were over 70% free. On one machine, a follower with a capped link blocked a publisher for 18 to 21 s.

## Cause

A leader charges each message to the window of every copy's disk, until a round trip has ended. It took a spent window for a lack of room, so a slow round trip looked like a full disk.

## Fix

A follower whose disk is open, and whose round trip takes over 100 ms, is left behind. A prompt follower still holds publishers for a round trip, since that is what keeps an almost full disk from being overrun.
The first fix set no bound on that. An independent check of it then had 364 MiB confirmed beside a follower with 200 MiB of disk, and when another node died the queue stopped.
So each leader counts what such a follower lacks (`steward/arrears.go`), and holds publishers once that exceeds its share of three quarters of that disk's free space. A change of leader lost that count, so a queue that holds more than that share leaves no follower behind. Nor is a drain's target left behind.
If the majority lags, or a follower is that far behind, publishes wait, but the reason is "the queue's copies are behind", and no client is told that it is blocked.

## Test

`core`: `TestAFollowerThatLagsHoldsUpNoPublisher`, `TestAMajorityThatLagsIsNotCalledLowOnDisk` and `TestAFollowerIsLeftBehindOnlyAsFarAsItHasRoomToCatchUp`.

## Cost

A backlog that grows beside a lagging follower is still slowed to that follower's pace, once it is ahead by the leader's share of its disk. [One case stays open.](lagging-follower-cannot-catch-up-on-full-disks.md)
