# A follower that lagged while all disks filled up may have no room to catch up

Status: open

## How it showed

An independent check of [the fix for lagging followers](lagging-follower-is-called-low-on-disk.md) gave three nodes disks of 450 MiB, and one of them a link of 40 Mbit/s. A publisher filled the disks.
The slow node then lacked 277 MiB and fetched none of it. When another node was killed, the queue could not be consumed. Nothing was lost. It came in about two runs of three, and not in two runs of v0.7.0.

## Cause

A copy fetches what it lacks only if all of that fits above its disk's alarm, and the other copies have filled equal disks right up to theirs. A leader bounds what a follower lacks, but leadership changed five times, and each leader began its count afresh.

## Fix

Not whole. A queue that is deeper than the bound no longer leaves a follower behind. With that, the same scene still failed in one run of two. One that is behind by then, or has counted as down, can still end without room. A copy could fetch into the room under the alarm, up to what the others hold.

## Test

`core`: `TestAFollowerThatFellBehindCatchesUpOnDisksAsFullAsItsPeers` is expected to fail. Its follower lags so much that it counts as down, and has a disk that is an eighth smaller.
