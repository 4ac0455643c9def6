# A node on an old disk replaced a queue with one copy, which was to move back to it, by an empty one

Status: fixed

## How it showed

Seed 5 of the storm `UpgradeFromThird` applied two different entries at one index. A non-durable queue had left its first node, and was wanted there again. Its present node was silent, the metadata had a new leader,
and the first node started from an old disk. In a staged scene, both confirmed messages were lost although their node had only been paused.

## Cause

The first node had an outdated copy: [one that it founded anew](old-disk-founds-a-queue-again.md), or one that was on the old disk. That rightly awaited the other holder. But the steward waived every wait of a temporary queue at once.

## Fix

A copy on a disk that is known to be old awaits the queue's silent holders. It goes on without one only after 15 s, if that is down and is being drained or has been given up.
That was then [widened to every disk in doubt](old-disk-forgets-an-unreported-move.md).

## Test

`core`: `TestAnOldDiskDoesNotReplaceAQueueThatWasToMoveBackToIt`. Its disk has the copy already, which the other fix does not cover. It was not staged on real processes.

## Cost

Such a queue holds up its publishers until its node is back or given up.
