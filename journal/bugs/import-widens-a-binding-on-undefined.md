# A headers binding on the text `undefined` matches any value after a move from RabbitMQ

Status: open

## How it showed

[An earlier fix](migrate-changes-bindings.md) accepted this. The queue gets more messages than it did, and loses none.

## Cause

RabbitMQ exports that text and an argument without a value alike.

## Fix

The file cannot tell them apart, and the other reading would drop messages. So the binding is made as before, and listed, as one with a fraction is. That is not done for an exchange of the file that ignores arguments.

The operator is now told, but the binding is still widened, so the bug stays open. A fix needs more than the file.

## Test

`interop`: `TestABindingOnTheTextUndefinedIsKeptOrListed`, and `TestABindingOnTheTextUndefinedIsKept`, which is expected to fail.

## Cost

An import or a move from RabbitMQ exits with 3 if a binding matches on a header's presence.
