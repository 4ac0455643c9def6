# A move from or to RabbitMQ strips the fields that only AMQP 1.0 has

Status: open

## How it shows

The runbook admits it: a message loses its `subject`, for example. [Between two Drovers](migrate-strips-hidden-headers.md) it is fixed.

## Cause

The mover speaks AMQP 0-9-1, and RabbitMQ converts the message for it.

## Why it is open

The mover would have to use AMQP 1.0 for those messages and 0-9-1 for the others, and cannot know before a delivery which kind comes next. That was not built.

## Test

`interop`: `TestRabbitMQ4MessageKeepsItsSubjectInAMove` is expected to fail.
