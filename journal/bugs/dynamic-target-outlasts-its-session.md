# A dynamic target's queue outlasted its session

Status: fixed

## How it showed

An independent check of AMQP 1.0 ended ten sessions without a detach, and all ten queues stayed.

## Cause

Only a detach, or the end of the connection, deleted such a queue.

## Fix

The end of a session, or a detach whose delete fails, now discards the queue as the end of its connection would.

## Test

`gateway`: `TestAMQP10/dynamic-target`.

## Cost

None.
