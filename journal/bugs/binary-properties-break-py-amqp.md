# A property that is not UTF-8 made py-amqp raise at each delivery

Status: fixed

## How it showed

An independent check of headers sent a binary `correlation_id` and `message_id` with pika. py-amqp raised `UnicodeDecodeError`, and so never got past the message.

## Cause

py-amqp decodes each short string among the properties as UTF-8. [Our earlier fix](valid-headers-break-consumers.md) looked only at the table of headers.

## Fix

py-amqp gets such a property as bytes in a header, such as `x-correlation-id`. A binary ID from AMQP 1.0 already arrives so.
To replace the bad bytes would make different IDs equal, and to escape them could pass 255 bytes.

## Test

`amqp`: `TestPropertiesThatAreNotUTF8AreSentAsHeaders`.

## Cost

Each delivery to py-amqp has its properties checked, without an allocation.
