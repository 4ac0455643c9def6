# A consume that was refused deleted an auto-delete queue

Status: fixed

## How it showed

In an independent check of clients, a queue's first client subscribed while two of three nodes were paused, and was closed with 320. After the resume the queue was gone, with 50 confirmed messages.

## Cause

The `Consume` and the `Release` behind it both applied once the queue was back. To the queue, its last consumer had left.

## Fix

Under cluster version 4 the gateway marks the end of a consumer that it had never reported as started, and that does not end the queue.

## Test

`broker`: `TestAConsumeThatWasNeverAnsweredDoesNotEndAnAutoDeleteQueue`.

## Cost

If the last real consumer leaves between those two commands, the queue stays until another has come and gone.
