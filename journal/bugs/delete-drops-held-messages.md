# `drover queue delete` without `--force` destroyed messages that a client held.

Status: fixed

## How it showed

An independent tester of the operator's tools found it. A poller, or a worker that had cancelled its consumer, held five unacknowledged messages. The command, which is for a queue
"that is empty and has no consumers", deleted the queue with them.

## Cause

It asks for `if-unused` and `if-empty`. As in RabbitMQ, the first counts only consumers, and the second only messages that are ready.

## Fix

With both conditions, unacknowledged messages count too. Each condition alone means what it did.

## Test

`TestAQueueIsNotBothUnusedAndEmptyWhileAClientHoldsItsMessage` in `internal/frontend/broker`.

## Cost

An AMQP client that gives both conditions while messages are held is refused with 406, where a classic queue of RabbitMQ's would drop them.

## Attack

By an independent tester, at `928eb7d`. Holds. Through another node, the delete was refused while a poller held a message, and it succeeded after the ack.
