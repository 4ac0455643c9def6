# A headers binding on the text `undefined` matches any value after a move from RabbitMQ

Status: fixed

## How it showed

[An earlier fix](migrate-changes-bindings.md) accepted this. The queue gets more messages than it did, and loses none.

## Cause

RabbitMQ exports that text and an argument without a value alike.

## Fix

The file cannot tell them apart. One reading widens the binding, and the other drops messages, as it would to leave the binding out. To list it was the first fix, and still widened it.

Now the import is refused before it changes anything, and so is `migrate`. The operator writes `null` in an export, or adds `"undefined_is_text": true` to the binding.
A cluster that has either reading keeps it, so `migrate` goes on once that file is imported.

## Test

`interop`: `TestAnImportDoesNotGuessWhatUndefinedMeansInABinding`. `rabbit`: `TestUndefinedIsRefusedAtAnyDepthUnlessItsExchangeIgnoresIt`.

## Cost

A move from RabbitMQ takes one more step if a binding matches on a header's presence.
