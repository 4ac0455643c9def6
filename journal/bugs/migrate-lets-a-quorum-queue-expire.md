# Under `migrate --follow`, a quorum queue with `x-expires` expired at RabbitMQ 4.

Status: fixed

## How it showed

An independent check followed a queue with an expiry of 10 s. It expired at the source, and five of six messages then had no route there. A note had said to take the expiry off, but a queue's argument cannot be changed.

## Cause

RabbitMQ renews a quorum queue for a consumer or a get, and not for a declare. On 3.10 to 3.13 the mover was a consumer without credit, by the argument `x-credit`, which RabbitMQ 4 has dropped.

## What was considered

| option | result |
|---|---|
| A get, or an ordinary consumer | It is free while the queue is empty. In a queue that waits for its turn or for room, each renewal costs the first message a delivery attempt, and the twenty-first drops it. |
| Change a policy back and forth | That also renews a queue, but the mover would be editing the source's settings. |
| Refuse to follow | It is safe, but stops everybody who has such a queue on the current RabbitMQ. |
| **An AMQP 1.0 link without credit** | RabbitMQ 4 always speaks it, on the same port and with the same login. It needs a client library, `Azure/go-amqp`. |

## Fix

The mover attaches such a link for a moment, at least four times within the expiry. Where neither way exists, before 3.10 or on 3.x under a delivery limit of 0, the dry run exits with 3 and `--follow` refuses to start.

## Test

`interop`: `TestRabbitMQ4KeepsQuorumQueuesThatExpireWhileTheMoverFollows`. One of its queues has messages and a delivery limit of 0, so a single delivery in vain would show.

## Cost

One more connection to the source for each vhost that has such a queue, and one more dependency.
