# `republish --queue` to an older broker gives messages a TTL that they never had

Status: fixed

## How it showed

An independent review staged what [an earlier fix](movers-give-old-messages-a-ttl.md) left. A salvage file had one message, marked as older than its queue's TTL.
`republish --queue` sent it to another queue on a node of v0.4.0, whose TTL was 500 ms. The command exited with 0, and the message expired. In a queue without a TTL it stayed.

By reading, the same follows on RabbitMQ, and before an upgrade is finalized.

## Cause

Such a broker gives a queue's TTL to whatever is published, and AMQP does not show whether a queue has one. `republish` refuses the message's own queue, and advises one without a TTL. It then trusts any other name.

## Fix

Such a message is refused whatever queue is named, unless the operator adds `--allow-new-ttl`, as for `migrate`. Files of v0.4.0 have no marks, so none of those is refused.

To read the queue's settings over HTTP was not built. It needs a second address and login, and a policy could change after the look.

## Test

`salvage`: `TestAnOlderBrokerIsNotSentAMessageThatANamedQueueCouldExpire`.
