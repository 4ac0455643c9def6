# When a single active consumer closed, its successor got messages 11 to 20 and then 1 to 10.

Status: fixed

## How it showed

At every close of a channel or connection with unacked messages, and in every drain of the consumer's node, with no fault: 30 of 30 queues.

## Cause

A closing channel sent `Cancel` and then `Release`. The queue hands out messages after each command, so the successor became active, and
was given later messages, before the unacked ones were back.

## Fix

The channel pauses its consumers, which keeps the active one in its place. It then gives back what its gets and cancelled consumers hold. One `Release` ends each
consumer and returns its messages in the same step.

Some clients, such as pika, cancel before they close. So the successor of a cancelled consumer waits until that has settled or given back all that it holds, for up to 500 ms.
A longer wait would stop applications that cancel and keep their messages, which RabbitMQ serves at once. Such a consumer then competes with its successor, as it does there.
The consumer's node [now counts those 500 ms](handover-in-a-short-cut.md), and not the queue.

## Test

`broker`: `TestASingleActiveConsumersSuccessorStartsWithWhatItLeft`.

## Cost

Up to 500 ms after a cancel with unacked messages. A queue's snapshot has the handover in it, which changes its format.

## Attack

An independent check ran the drain, the dead client and both closes again, and all kept their order. The test fails without the handover.
