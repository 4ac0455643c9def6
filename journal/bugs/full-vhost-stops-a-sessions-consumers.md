# A full vhost stopped the consumers of an AMQP 1.0 session, and so never emptied

Status: fixed

## How it showed

An independent check of AMQP 1.0 published and consumed on one session, as RabbitMQ's Java client does by default. At `max-stored-bytes` its consumer got 0 of 20 ready messages in 40 s. A full disk did the same.

## Cause

A held message stayed at the head of the session's events, and credit waited behind it. If the broker held the message instead, credit flowed, but every ack waited for it.

## Fix

The session parks held messages and goes on. If they keep acks or other work of consumers waiting for 3 s, they are rejected. See [the design](../consuming-at-a-limit.md),
which also says why acks still wait behind a message that was sent settled, or that [may be a job's result](possible-result-stops-a-sessions-acks.md).

## Test

`gateway`: `TestASessionEmptiesTheVHostThatHoldsItsPublishes` and `TestCreditPassesAHeldSettledPublishButAnAckDoesNot`. `queuehost`: `TestHeldPublishesFailWhenNothingIsLeftToWaitFor`.

## Cost

A session that consumes can have a message rejected that v0.4.0 would have held until other consumers made room. A blocked connection of AMQP 1.0 may hold 16 MiB, where it held 1 MiB.
