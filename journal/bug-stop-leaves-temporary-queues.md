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

## Cost

A stop takes longer: 0.3 to 0.5 s with 150 small temporary queues. The wait shares the 10 s that the clients have to leave.
A queue that has not moved by then is left as after a crash, with a warning in the log, and its publishers wait for the node.
