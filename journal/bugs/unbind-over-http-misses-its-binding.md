# An unbind over HTTP got 404 for most spellings of its key.

Status: fixed

## How it showed

Found by an independent check against other systems' public bugs. Tools took that for "already deleted", and the binding went on routing.

## Cause

The path was compared with one spelling, and not decoded.

## Fix

[It is read as in RabbitMQ,](../keys-without-effect.md#a-bindings-path) for the lookup and for the fence.

## Test

`rabbit`: `TestAnUnbindTakesEverySpellingOfItsKey` and `TestADeleteThatFindsNothingTellsTheFenceAndLooksAgain`. `interop`: `TestRabbitMQ4AnswersTheAPIAlike`.

## Cost

A key with a plus or a tilde that is escaped only once now gets 400.
