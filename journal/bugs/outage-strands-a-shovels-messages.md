# An outage of over 30 s stranded messages in RabbitMQ's shovel

Status: fixed

## How it showed

An independent check of connectors shovelled into a queue that had no majority for 40 s. Afterwards 169 of 837 messages stayed in the shovel until it was deleted.

## Cause

Drover rejects such a message with an error. RabbitMQ 4.2's shovel does not know that form, and neither repeats nor settles the message.

## Fix

If a queue is full or unavailable, that client's link is detached without an outcome. The shovel then starts again, and its source gives it the messages anew. Drover knows it by the product in its `open`.

We wanted a rule for all clients, and found none. To wait for ever breaks the promise of a nack after 30 s. To detach every link would end publishers that only have to send again today.
A rejection without an error might make the shovel reject the message at its source, which would lose it. None of these three was run.

## Test

`gateway`: `TestAMQP10/shovel`.

## Cost

The shovel repeats the messages that had no outcome.
