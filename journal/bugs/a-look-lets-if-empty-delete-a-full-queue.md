# A look at a queue over HTTP let `if-empty` delete it with all its messages

Status: fixed

## How it showed

An independent check of how queues end found it. One client repeated a get with `ack_requeue_true`, and another a delete with `if-empty`. Within 4 s, three of five queues had gone with their 50 messages. RabbitMQ 4.2 does the same.

## Cause

A look holds all its messages for a moment, and the delete took them to be in a client's hands.

## Fix

[A get's message counts until it has been written](if-empty-drops-what-a-get-has-not-been-sent.md). A get over HTTP never says that it has, so its messages count until they are settled. This needs cluster version 4.

## Test

`queuehost`: `TestAQueueIsNotEmptyUntilWhatAnEndedConsumerWasHandedHasBeenWritten`.

## Cost

Such a delete waits up to 6 s for a look to end.
