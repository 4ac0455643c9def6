# A headers binding on the text `undefined` matches any value after a move from RabbitMQ

Status: open

## How it shows

[An earlier fix](migrate-changes-bindings.md) accepted this. The queue gets more messages than it did, and loses none.

## Cause

RabbitMQ exports that text and an argument without a value alike.

## Why it is open

The file cannot tell them apart, and the other reading would drop messages. To list each such binding would fail the imports of all who match on a header's presence.

## Test

`interop`: `TestABindingOnTheTextUndefinedIsKeptOrListed` is expected to fail.
