# After a TTL was lowered, a move dropped messages that had most of an hour left

Status: fixed

## How it showed

An independent check of the operator's tools lowered a TTL from an hour to 3 s, in a dead-letter queue whose own letters led back to it. `migrate` and `republish` exited with 0, and 100 of 100 were dropped as a cycle.

## Cause

A message with a longer TTL [was not marked](movers-give-old-messages-a-ttl.md) if its queue had a dead-letter exchange, on the guess that it would only be dead-lettered sooner.

## Fix

That exception is gone. It was made while a marked message lost its TTL, and the mark [now carries what is left](move-takes-a-ttl-away.md).

## Test

`queue`: `TestAMessageOutlivesALoweredTTLAlsoBesideADeadLetterExchange`.

## Cost

A move of such a message to RabbitMQ or v0.4.0 now needs `--allow-new-ttl`.
