# `migrate` made RabbitMQ drop messages that others had published

Status: fixed

## How it showed

An independent check moved 3,000 messages into a limit of 3,000, and published 500 there meanwhile. 500 were lost, and the mover exited with 0.

## Cause

The mover kept its own count of the queue, which cannot include other publishers.

## Fix

A queue that drops its head at RabbitMQ fails before any message is taken: see [the decision](../migrate-does-no-harm.md).

## Test

`interop`: `TestRabbitMQ4IsNotGivenMessagesThatItWouldDrop`.

## Cost

Such a queue needs the overflow `reject-publish` during the move, or `--allow-eviction`.
