# `migrate` let old messages expire into a queue that dropped them at its length limit

Status: fixed

## How it showed

An independent check of moves moved 100 messages that were older than their queue's TTL policy, from RabbitMQ and from v0.4.0. Their dead-letter queue had an `x-max-length` of 10. `migrate` exited with 0, and 10 were left.

## Cause

[The walk along the route](move-expires-old-letters-into-nothing.md) took any queue without a TTL for one that keeps a letter.

## Fix

A queue that drops its head counts as one with a TTL does: its own route must keep the letter. A queue that expires keeps none. Nor does one of RabbitMQ that refuses when full, unless the letter is sent at least once. A hash exchange counts only if each of its queues keeps the letter.

To compare the backlog with the limit was rejected, since other queues and publishers share that room.

## Test

`migrate`: `TestALetterIsNotKeptByAQueueThatMayDropIt`.

## Cost

Such a queue needs `--allow-new-ttl`, even if its backlog would fit.
