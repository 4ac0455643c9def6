# A message from a peer stayed unread until another arrived, and tests that waited for it hung.

Status: fixed

## How it showed

Tests of the transport hung in 9 of 270 runs under the race detector, once for seven minutes. In a cluster the next heartbeat ended the wait.

## Cause

A crowded poller turns off the runtime's watch on its sockets, and makes rounds by itself. When the crowd thinned, it turned the watch on again and slept.
The kernel does not always announce what has arrived while the watch was off, so an arrival during the last round woke nobody.

## Fix

The poller makes one more round after it has turned the watch on. Whatever arrives later is announced.

## Test

`TestAnArrivalAsTheCrowdThinsIsRead` failed in 20 of 20 runs before, and in none of 20 after.

## Cost

One system call each time that a crowd thins.

## Attack

An independent check saw the test fail without the fix.
