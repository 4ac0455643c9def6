# A subscriber that reconnected got 404 for the auto-delete exchange that it had just declared.

Status: fixed

## How it showed

An independent tester of clients found it. A subscriber declared an auto-delete exchange and an auto-delete queue, bound them, consumed, closed, and began again.
The bind failed in 49 of 100 rounds, with no fault. With RabbitMQ it failed in none of 400.

## Cause

The close was answered before the queue's record and bindings had gone. They went after the next declare of the exchange, and took the exchange with them.

## Fix

A cancel or a close asks each auto-delete queue that it has left whether it has ended, and if so removes its record before it is answered. The tester's script now fails in none of 100 rounds.

## Test

`TestAnAutoDeleteQueueHasGoneWhenItsLastConsumerIsAnswered` in `internal/frontend/broker`.

## Cost

Such a cancel or close takes one more round trip to the queue, and an entry of the metadata. It is still answered within 3 s, so beside an outage the record can still go later. It then [spares the exchange](recovery-loses-exchange.md).

## Attack

By an independent tester, at `928eb7d`. Holds for a cancel, a delete, either close, a durable queue and two consumers (0 of 45 each), and an auto-delete queue kept its waiting dead letters. If an error had closed the channel first, the 404 still came in 5 of 90.
The close of a connection now waits for its failed channels too, and that script gives no 404 in 90.
