# `republish --queue` to an older broker gives messages a TTL that they never had

Status: open

## How it showed

An independent review staged what [an earlier fix](movers-give-old-messages-a-ttl.md) left. A salvage file had one message, marked as older than its queue's TTL.
`republish --queue` sent it to another queue on a node of v0.4.0, whose TTL was 500 ms. The command exited with 0, and the message expired. In a queue without a TTL it stayed.

By reading, the same follows on RabbitMQ, and before an upgrade is finalized.

## Cause

Such a broker gives a queue's TTL to whatever is published, and AMQP does not show whether a queue has one. `republish` refuses the message's own queue, and advises one without a TTL. It then trusts any other name.

## Fix

Not attempted. To refuse every queue would leave no way to bring the message back. Try refusing without `--allow-new-ttl`, as `migrate` does, or reading the queue's settings over HTTP.

## Test

`salvage`: `TestAnOlderBrokerIsNotSentAMessageThatANamedQueueCouldExpire` is expected to fail.
