# An orderly stop left its temporary queues bound, so the publishers of other nodes stalled and were nacked.

Status: fixed

## How it showed

An independent tester of clients found it. A subscriber had a temporary queue on `amq.fanout`, and its node was sent SIGTERM and stayed away for 45 s.
A publisher on another node waited 10.8 s if the queue was exclusive. If it was not durable, the publisher was nacked after 30.8 s, and then waited for the rest of the outage.

## Cause

The node exited once its sockets were closed, before the records of the queues that this had ended were gone. Nothing dealt with a non-durable queue that had not ended.

## Fix

The controller moves the temporary queues off a node that has said that it is stopping, apart from the exclusive queues of that node's own connections. It places nothing new there if it has a choice.
The node exits once it holds no temporary queue. It does not wait if no other node stays, nor for a move that is paused or has nowhere to go.
A non-durable queue whose move was cut short by the stop is forfeit to a declare, as it would have been had it not begun to move.

We did not delete the non-durable queues, as RabbitMQ does and as the runbook had said. That would lose messages that used to come back, and could cancel a subscriber that had just reconnected.

In the tester's four cases the longest wait is now under 0.1 s, and nothing is nacked.

## Test

`TestAnOrderlyStopLeavesNoTemporaryQueueBehind` and `TestAQueueWhoseMoveWasCutShortByAStopCanBeDeclaredAnew` in `internal/server/core`.

## Attack

An independent tester stopped a node whose subscriber was 30 MB behind. Its connection used up the 10 s that the clients and the queues shared, so its exclusive queue was left, and publishers waited for 10.8 s.
The node now cuts off the clients that are left, and only then begins to wait for the queues. `TestAStopEndsTheExclusiveQueueOfASubscriberThatIsBehind` in `test/runbooks` shows it.
The nack that the tester saw was [another bug](ended-queue-nacks-a-broadcast.md).

## Cost

A stop takes longer: 0.3 to 0.5 s with 150 small temporary queues. At worst it takes 31 s instead of 21 s.
A queue that could not move in that time was left behind, until [a later fix](stop-leaves-a-queue-that-cannot-move.md).

## A later attack

By an independent tester, at `858eb14`. With a subscriber that was far behind, the stop took 10.1 s and left no queue, and a publisher on another node was neither held up nor nacked (one run).
