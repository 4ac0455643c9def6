# The repeats of `migrate` could push the oldest messages out of a queue that was at its `max-length-bytes`, and whose consumer was behind.

Status: fixed

## How it showed

It is what is left of [a loss that an independent tester found](migrate-repeats-evict.md). It needs an interruption that makes repeats, a queue within a window of its limit on bytes, the overflow `drop-head`,
and somebody at the target who has taken from that queue, and is slower than the mover. A message that expires there has the same effect as one that is taken. Up to a window of the oldest messages is then dropped, or dead-lettered if the queue has an exchange for that.

## Cause

The mover cannot learn in time how many bytes a consumer has taken. AMQP gives only a count, and the figures of either broker's API are seconds old.

## What was tried

The mover waited for new figures whenever its own upper bound reached the limit. An independent tester found that the source, which has the same limit, then dropped its own head during those waits: up to 2,261 messages of 5,000, with no fault.
That was worse, so the guard is lifted once anybody consumes.

## Fix

The mover was guessing a fact that the queue owns. Now it asks the queue to decide: a moved message has the header `x-drover-move`, which gives it the term `RefuseIfFull`.
That term already existed for dead letters that an operator moves back, disguised as a delay of -2. It is now a field, with the same encoding.
Towards Drover the mover keeps no bound on bytes, waits for no figures, and no longer guesses whether somebody consumes.

Refusing alone would have traded the loss for a wrong order. A batch has up to 128 messages in flight, and after a large one is refused a small one may fit, or a consumer may make room.

| option | why not, or why |
|---|---|
| One message at a time into a queue with a limit | It is exact, but costs a synced round trip for each message. A source with the same limit drops its own head while the mover is slow, which is how the earlier attempt failed. Not measured. |
| Batches while an upper bound says that they fit | It keeps all of the guessing, and a resumed run knows no bound. |
| **The queue refuses the rest of a run** | One bit of replicated state, and two options of a command. It also ends the reordering by `reject-publish` queues that the runbook used to warn of. It needs cluster version 3. |

A nack means "not known to be saved", so the mover would have had to mark each refused message as a possible repeat. Drover therefore also returns a stub for a refusal, which is certain.

A message that the mover gives back to the source loses a delivery attempt, and RabbitMQ 4 drops it after 20. So the mover holds a refused batch for 5 s, and then waits until the target's queue is half as long, and narrows its window to that half.

RabbitMQ cannot be asked to refuse. There the bound on bytes stays, and is no longer lifted for a consumer: the mover sends the part of a batch that surely fits, counts again every 50 ms, and gives up after 12 s.
A consumer that keeps up empties the queue, which resets the bound. The mover also no longer believes a quorum queue there that was not empty and now says "no messages, no consumers", until the statistics agree.

## Test

`interop`: `TestRepeatsDoNotPushMessagesOutOfAQueueWhoseConsumerHasStalled`, which was expected to fail, and now also requires the exit code 1; `TestASmallMessageDoesNotPassALargeOneThatAFullQueueHasRefused`;
`TestAFullTargetDoesNotWearOutTheMessagesThatWaitForIt`; `TestAConsumerGetsABacklogThroughASmallLimitOnceAndInOrder`; `TestRabbitMQ4IsNotSentWhatWouldEvictOrChangeTheOrder`.
The bytes case of `TestRepeatsDoNotPushMessagesOutOfAQueueAtItsLimit` again consumes while the mover runs. `queue`: `TestAFullQueueRefusesTheRestOfARunAndDropsNothing`.

## Cost

A refused message is sent again, body and all. While the mover waits for a slow consumer at the target, a source with the same limit may drop its own oldest messages, as it would with that consumer.

## Attack

By an independent tester, at `ac0a204`. It is wider than it says, at `7da37a8`, since it needs no consumer. Under `--follow`, one message that expired at the target lifted the guard, and repeats then pushed out 30 messages of 100, in 3 runs of 3. The two runs towards Drover exited with 0. Without the expiring message nothing was lost.

## Attack

An independent check moved 9 queues of 1,500 messages into three nodes, once from a three-node RabbitMQ 4.2.5 and once from three nodes of v0.3.0. Five queues were exactly at their limit, by count or by bytes,
under each overflow. Each run had four kills of the mover, one of a target node and one of a source node. All 27,000 messages arrived. The 243 repeats were all marked, and none pushed a message out.
It found [losses under a low delivery limit](migrate-spends-the-last-attempt.md), which are mended.

Another check found that a run towards RabbitMQ called a quorum queue full for 11 s after it had been emptied. The mover rightly doubts a count of 0, but did not wait for the figures that settle it.
A single run now does, as `TestRabbitMQ4QueueThatWasJustEmptiedIsNotCalledFull` shows.
