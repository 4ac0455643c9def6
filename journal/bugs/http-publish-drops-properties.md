# A publish over HTTP dropped a `timestamp` or `delivery_mode` of 0, and let `Message_ID` replace `message_id`

Status: fixed

## How it showed

An independent check of known bugs published each, and read it back over AMQP. RabbitMQ keeps all three as they were given.

## Cause

`amqp.Properties` takes 0 for none, and Go's decoder of JSON ignores the case of a key.

## Fix

The two numbers are kept, and shown, also if they are 0. A property's name must be exact.

## Test

`interop`: `TestTheConsoleSaysWhatItActsOn`, scene `aWrittenDeathBreaksNoLook`.

## Cost

None.
