# After a fence and a retry elsewhere, a consumer was sent a message that it still held

Status: fixed

## How it showed

An independent check of AMQP 0-9-1's features together found it by reading. In a test, a consumer's node stood still, another client took its message and gave it back, and the consumer then got it a second time, flagged.

## Cause

A gateway knows a message by the number of its first delivery. A pause keeps its due time in that field, so the message got a new number.

## Fix

A gateway is told the message's [ordinal](../drop-head-by-age.md), which never changes. A message that was delivered before cluster version 4 has none, and goes by the old number.

## Test

`broker`: `TestAConsumerIsNotSentWhatItStillHoldsAfterAFenceAndARetryElsewhere`.

## Cost

About three more bytes for each delivery between nodes.
