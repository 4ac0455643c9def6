# In the middle of a move, a queue let messages in without regard to the disks of its reserves.

Status: fixed

## How it showed

Found by an independent tester of moves, by reading, and then shown in a test. No stall or loss was seen.
A message that a majority has no room for holds up the acks behind it until the leader has withdrawn it, and nothing kept the next leader from letting it in again.

## Cause

The check of room counted only plain voters. While two copies of three move, there is one of those, and it is no majority.

## Fix

It counts the reserves too, and asks the configuration what a majority is.

## Test

`TestAMessageWaitsForAReserveThatHasNoRoom`, in `internal/server/core`.

## Cost

Publishers wait for a full target from the step in which it begins to vote, and no longer from the next.

## Attack

By an independent tester, at `3dd5a69`. Reading found no fault. In six drains of two nodes under traffic, one to three disks were filled just after the start and freed 20 s later: none of 25,117 confirmed messages was lost, every drain ended, and publishers waited only while two of the four remaining disks were full. Whether a disk filled exactly during a step with reserves was not established.
