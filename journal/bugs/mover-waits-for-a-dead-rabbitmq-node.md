# The mover waited for its own consumer and lock on a dead node of RabbitMQ

Status: fixed

## How it showed

An independent check of the runbooks killed the node through which a quorum queue was moving. Of 12,000 messages 224 had moved after 150 s, and the queue then failed for good.
Every later run said that another migration was running.

## Cause

RabbitMQ 4.2 counts the consumers of a dead node, and keeps its exclusive queues locked, until that node is back.

## Fix

The mover discounts one consumer if it has lost its own, a node is down, and later statistics show no consumer and no unacknowledged message. It goes on renewing that queue, and `--follow` tries a queue again that had another consumer.
It passes over a lock on a dead node, and takes the next name.

To discount every consumer that the statistics omit was not built. Their age is a setting that the API does not show, and applications reconnect just when a node has died.

## Test

`interop`: `TestRabbitMQ4MoveOutlivesTheNodeOfItsConsumerAndItsLock`.

## Cost

The queue waits 11 s for statistics. A later run cannot tell that consumer from an application's, so it leaves the queue and exits with 3 until the node is back.
