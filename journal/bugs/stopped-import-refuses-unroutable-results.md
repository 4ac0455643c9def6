# A stopped import refuses messages that its bindings will not route either

Status: open

## How it shows

An independent check of [staged bindings](import-binds-before-it-raises-a-limit.md) stopped an import that binds an existing exchange. A worker whose results have no subscriber lost its channel 759 times in 12 s.
That lasts until the import is repeated or released.

## Cause

A node knows that an exchange has staged bindings, but not which.

## Why it is open

Leases would have to carry the staged bindings, and each batch of an import would then wait for their holders. To confirm such messages instead would drop those of the file's own users. Neither was built.

## Test

`broker`: `TestAStoppedImportRefusesOnlyWhatItWillRoute` is expected to fail.
