# A queue expired while a worker polled it

Status: fixed

## How it showed

An independent check with applications' stories found it. A queue had `x-expires` of 5 s and `x-crash-blames: oldest`. A worker held a job on which an earlier one had crashed, and called `basic.get` ten times a second. The queue expired with 9 of its 10 jobs.

## Cause

A worker that holds a blamed job must get nothing else, so its gateway answered "empty" by itself. The queue heard nothing.

## Fix

The gateway asks for the queue's counts in place of the get, which is a use. A get on a queue that has ended now fails as any other does.

## Test

`TestAGetBesideABlamedJobCountsAsAUseOfItsQueue`, which fails without the fix.

## Cost

Such a get takes a round trip to the leader, as any empty get does.
