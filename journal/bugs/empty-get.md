# Just after a crash, `basic.get` said that a queue was empty while a confirmed message was unacked.

Status: fixed

## How it showed

In 37 of 10,000 first gets, at the node that had held the message before all nodes crashed. It is now 0 of 4,000.

## Cause

An empty get bypasses the log. The leader asked only whether *another* gateway held messages, and so overlooked the last run of the gateway that asked.

## Fix

Such a get goes through the log, which ends the earlier session and returns its messages.

## Test

`queuehost`: `TestAPeekDoesNotTakeAGatewaysLastRunForItsOwn`, `TestAGetIsNotEmptyWhileADeadGatewayHoldsMessages`.

## Cost

One entry for a gateway's first get after a restart.

## Attack

An independent check killed three real nodes four times while 30 queues each had an unacked message, and sent gets as soon as it could connect. None was empty.
