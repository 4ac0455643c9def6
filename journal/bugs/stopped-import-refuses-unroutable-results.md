# A stopped import refuses messages that its bindings will not route either

Status: open

## How it shows

An independent check of [staged bindings](import-binds-before-it-raises-a-limit.md) stopped an import that binds an existing exchange. A worker whose results have no subscriber lost its channel 759 times in 12 s.
That lasts until the import is repeated or released.

## Cause

A node knows that an exchange has staged bindings, but not which.

## What was tried

`2299d156` put the staged bindings into leases, and refused a message only if one of them matched. An independent check lost messages under it in two ways, so it was taken back.

- An import stages its bindings in batches. With 1,000 of 20,000 made, publishes for the file's last key were confirmed and dropped.
- Dead letters that matched an old binding too no longer waited for the staged one.

Another attempt must know that the import has staged all of an exchange's bindings, and must leave letters alone. An import that stops before then would still refuse.

## Test

`broker`: `TestAStoppedImportRefusesOnlyWhatItWillRoute` is expected to fail.
