# A delete with `if-empty` destroyed the unsent messages of a get or a cancelled consumer

Status: fixed

## How it showed

An independent check of [an earlier fix](if-empty-drops-undelivered-messages.md) found it. A client's socket was backed up. It had asked for ten messages with gets, or with a consumer that it then cancelled. A delete with `if-empty` succeeded, the connection broke, and all ten were lost.

## Cause

A gateway looked for unwritten deliveries only among its running consumers. A get stops running as soon as it has its message.
It also looked only at each consumer's last delivery, which a channel's prefetch may have sent back.

## Fix

A session remembers a stopped consumer until its deliveries have been written or settled, and counts every delivery that is neither. This needs cluster version 4.

## Test

`queuehost`: `TestAQueueIsNotEmptyUntilWhatAnEndedConsumerWasHandedHasBeenWritten`.

## Cost

Each get enters and leaves one more list.
