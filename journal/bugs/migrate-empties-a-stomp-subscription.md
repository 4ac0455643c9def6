# `migrate` took an offline STOMP subscriber's messages to where it could not read them

Status: fixed

## How it showed

An independent trial of real applications moved a RabbitMQ that had a durable STOMP subscription. The mover exited with 0. The subscriber came back to RabbitMQ, and got 0 of 10 confirmed messages.

## Cause

The mover spared only the queues of MQTT, by their prefix.

## Fix

It knows the prefixes of MQTT, STOMP and federation. Those queues are neither emptied nor declared at the target.
Any other queue whose consumer speaks another protocol than AMQP is declared, but not emptied, and the run fails it.

## Test

`migrate`: `TestNoOtherProtocolsSubscriptionIsMovedOrDeclared`.

## Cost

A queue that a STOMP client has named itself looks like any other while that client is away. The dry run warns of that if RabbitMQ listens for STOMP.
