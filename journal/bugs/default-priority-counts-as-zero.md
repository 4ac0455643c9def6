# AMQP 1.0's default priority counted as 0

Status: fixed

## How it showed

An independent check against the standard sent the priorities 1 to 5, and got 5, 3, 2, 1, 4. Clients leave out a 4, since that is the default. RabbitMQ 4.2.5 gives the same order.

## Cause

A message without a priority got the default of AMQP 0-9-1.

## Fix

`termsOf` ranks such a message as 4 if it came over AMQP 1.0. Its properties stay as they were, so no reader sees a priority that was not sent. A queue [takes up that rank only when it is empty](upgrade-reorders-messages-without-a-priority.md).

## Test

`broker`: `TestAMessageOfAMQP10WithoutAPriorityRanksAsFour`.

## Cost

A few bytes in such a message's command, and one more walk of the headers of a message without a priority.
