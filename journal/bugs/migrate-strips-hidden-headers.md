# A move between two Drovers lost the fields of AMQP 1.0 and the keys of `BCC`

Status: fixed

## How it showed

The manual admitted the first. An independent check of the operator's runbooks found the second by reading: a dead letter that only those keys route was dropped after a move.

## Cause

Drover hides both from consumers, and the mover was one.

## Fix

An administrator's consumer may ask for messages as they are stored. The sections travel under another name, so that the gateway's writers need no second form.

## Test

`interop`: `TestAMoveBetweenDroversKeepsWhatConsumersOverAMQP091DoNotSee`.

## Cost

Both clusters need version 4. RabbitMQ still gives the mover only the form of AMQP 0-9-1.
