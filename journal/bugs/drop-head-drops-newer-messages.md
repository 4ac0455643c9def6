# With keys or retries, `drop-head` dropped new messages and kept old ones

Status: fixed

## How it showed

An independent check of AMQP 0-9-1's features together filled a queue that had two blocked keys. 99 of 100 dropped messages were newer than one that was kept. With two lengths of pause, messages 10 to 19 went and 0 to 9 stayed.

## Cause

A message did not know its age. The queue took the first lane, or the pause that was due soonest, and assumed that all of those were older than the fresh messages.

## Fix

Each message has an ordinal, and the queue drops the one with the least, even from the middle of a line on disk. [The design](../drop-head-by-age.md) has the details. Until an upgrade to cluster version 4 is finalized, the old rule holds.

## Test

`queue`: the four tests that begin with `TestDropHead`, and `TestEveryPromiseHoldsUnderAnySettings`. `queuehost`: `TestALeaderDropsTheOldestOfThePausedMessagesOnDisk`.

## Cost

A message in memory takes 56 bytes in place of 48, in every queue. A queue with priorities and keys or retries no longer drops its highest priority first.
