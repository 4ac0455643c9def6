# Over AMQP 1.0, an accepted delayed message was dropped if it had no route when it was due

Status: fixed

## How it showed

The project's own audit listed it. An independent check of clients' histories lost 20 of 20, where a mandatory message of AMQP 0-9-1 was kept.

## Cause

Such messages [were left unmarked](../messages-that-lose-their-route.md), lest delayed events without a subscriber fill the quarantine. That also dropped them with a crashed worker's auto-delete queue.

## Fix

They are marked as any mandatory message is. Over AMQP 1.0, `accepted` otherwise always means that a queue has the message.

## Test

`broker`: `TestAMandatoryDelayedMessageThatIsDueWithoutARouteIsKept`.

## Cost

Delayed events that nobody has subscribed to go to the quarantine, unless they are sent settled.
