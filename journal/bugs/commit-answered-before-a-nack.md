# A commit was answered before the queue had the message that a cancelled consumer had nacked

Status: fixed

## How it showed

An independent tester found it by reading [an earlier fix](count-stale-after-close.md). For a moment after the answer, another node could count the queue without that message. A test then showed the early answer.

## Cause

A commit waited only for the messages that `basic.get` had taken.

## Fix

It also waits for those of a consumer that has been cancelled. It does not for a consumer that goes on, since the queue gives that one a message in its place, and its client may expect the answer before that delivery.

## Test

`broker`: `TestACommitIsAnsweredOnceACancelledConsumersNackHasBeenApplied` fails without the fix.

## Cost

Such a commit takes a commit of the queue longer, or 3 s if that has no majority.

## Attack

By an independent tester, at `f2c8017`. Holds. After a cancel, a nack and a commit, another node's count was stale in 0 of 900 rounds, against 825 of 900 on the earlier build. The slowest commit took 30 ms.
