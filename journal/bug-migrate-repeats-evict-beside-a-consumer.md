# The repeats of `migrate` can push the oldest messages out of a queue that is at its `max-length-bytes`, and whose consumer is behind.

Status: open

## How it showed

It is what is left of [a loss that an independent tester found](bug-migrate-repeats-evict.md). It needs an interruption that makes repeats, a queue within a window of its limit on bytes, the overflow `drop-head`,
and somebody at the target who has taken from that queue, and is slower than the mover. A message that expires there has the same effect as one that is taken. Up to a window of the oldest messages is then dropped, or dead-lettered if the queue has an exchange for that.

## Cause

The mover cannot learn in time how many bytes a consumer has taken. AMQP gives only a count, and the figures of either broker's API are seconds old.

## What was tried

The mover waited for new figures whenever its own upper bound reached the limit. An independent tester found that the source, which has the same limit, then dropped its own head during those waits: up to 2,261 messages of 5,000, with no fault.
That was worse, so the guard is lifted once anybody consumes.

## What is left to try

Bound the target's bytes by the sizes of the last messages that were sent, as many as it counts. That needs care with priorities, requeues and earlier runs.
Until then, raise the limit at the target by a few windows before the move.

## Test

`interop`: `TestRepeatsDoNotPushMessagesOutOfAQueueWhoseConsumerHasStalled` is expected to fail.

## Cost

None.

## Attack

By an independent tester, at `ac0a204`. It is wider than it says, at `7da37a8`, since it needs no consumer. Under `--follow`, one message that expired at the target lifted the guard, and repeats then pushed out 30 messages of 100, in 3 runs of 3. The two runs towards Drover exited with 0. Without the expiring message nothing was lost.
