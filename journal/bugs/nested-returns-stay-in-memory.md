# Returned messages stayed in memory after hundreds of returns that were each ahead of the last

Status: fixed

## How it showed

We found it by reading [the fix for returned messages](waiting-messages-exhaust-memory.md), and a test shows it. It takes consumers that each read less of one backlog than the one before, and give it all back.

## Cause

Each such return needs a line of its own, which keeps up to two pages in memory. A queue had 256. Further returns were counted in the account *waiting*, but nothing bounded them.

## Fix

Once over 64 lines are in use, each Stow first merges the two shortest of one priority into a third, as far as their messages are at hand ([queue/merge.go](../../internal/queue/merge.go)).
To append one line to another would be simpler. But each consumer also takes one message from every older line, so real lines overlap.

A merge needs a free line. So a queue that had stowed returns of nearly all of 256 priorities could still run out.
An independent review staged that: 77,056 of 153,600 messages stayed in memory, and 230,656 of twice as many.
A queue now has 512 lines in the same addresses. Once over 256 are in use, two have the same priority, and a merge begins while many are still free.

## Test

`queue`: `TestReturnsThatAreEachAheadOfTheLastLeaveMemory`, and `TestMergedReturnsKeepTheirOrderAndTheirBodies`, which also restores a snapshot at each entry.
`TestNestedReturnsOfEveryPriorityLeaveMemory` has all 256 priorities.

## Cost

A merge writes those bodies again. Return lines need cluster version 4, as before.
