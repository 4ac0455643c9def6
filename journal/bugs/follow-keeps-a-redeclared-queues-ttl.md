# `migrate --follow` went on moving a queue that had been declared anew without its TTL

Status: fixed

## How it showed

An independent check of the latest fixes deleted three queues at RabbitMQ during a move, and declared them again without `x-message-ttl`. The mover named the change, but moved all 300 later messages into the old queues, where they expired.

## Cause

To keep the queues' types, the mover judged the danger by the queues of its first export, and so by their old arguments.

## Fix

A queue that has changed is judged as it is now, and fails. What is published in the seconds before the mover's next comparison is still moved, which is [open](../where-we-stand.md).

## Test

`interop`: `TestAQueueFailsOnceTheSourceHasDeclaredItWithoutItsTTL`.

## Cost

None.
