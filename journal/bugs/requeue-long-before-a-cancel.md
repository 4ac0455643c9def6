# A delivery limit can drop a job that a library gives back long before its cancel

Status: open

## How it showed

It is what [the fix for closing libraries](a-librarys-close-drops-prefetched-jobs.md) leaves, and was found by reading that. No stock library has been seen to do it.
A library gives back a job that its application never saw. Its cancel or close then comes over 20 ms later, or over 250 ms on the last attempt in a queue with no dead-letter exchange,
or another thread acks or publishes on the channel in between. If no attempt of the job is in doubt, a delivery limit without a route drops it.

## Cause

Until the cancel, every frame is that of an application which nacks a bad job and goes on. That job must be dropped after some time D, and a cancel can come later than D.

## What was tried

The wait that is in place. A longer one only moves the bound, and a consumer with a prefetch of 1 stands still for all of it.
Keeping every message that exceeds its limit would end the loss, but [fills the disks](unseen-refusals-use-up-attempts.md) of applications that rely on the drop.

## Test

`broker`: `TestJobsThatALibraryGivesBackLongBeforeItsCancelAreKept`.
