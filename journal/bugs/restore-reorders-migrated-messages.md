# A restore sorts a migrated backlog by priority again

Status: fixed

## How it showed

An independent check of the operator's tools moved a quorum queue from RabbitMQ, backed it up and restored it. Messages 0 to 19 came back as 4, 9, 14, 19, 3 and so on. A priority queue of v0.4.0 with messages from both protocols was reordered too.

## Cause

The restore worked out each message's priority from its properties. A moved message waits under another, and so did one that came over AMQP 1.0 without a priority.

## Fix

A message is restored under the priority that it had in the saved queue. Its properties decide only if the new queue has other priorities.

## Test

`queue`: `TestARestoredMessageHasThePriorityUnderWhichItWaited`.

## Cost

None.
