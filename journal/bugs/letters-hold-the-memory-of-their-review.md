# Dead letters held the memory that their own review waited for

Status: fixed

## How it showed

In seed 15 of `TestFairWeather` a delayed message reached its queue 2.5 s late, without any fault. That story gives a node 1 KiB for letters. An unrelated change had led the seed to it.

## Cause

After a change of bindings or of the leader, letters that have been read wait until the oldest has been routed again. That review needs memory too.
If the node's was spent, the review waited for the very letters that waited for it, until they were dropped after half a second. The node's other queues of that vhost waited with it.

## Fix

Those letters are freed as soon as the review has to wait for memory.

## Test

`sim`: seed 15 of `TestFairWeather`, which fails without the fix. A later change may give that seed another story. We tried a scene of its own with one source and one target, but it did not reach the wait.

## Cost

The letters are read again, as they were after the half second.
