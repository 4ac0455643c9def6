# A stopped import refuses messages that its bindings will not route either

Status: open

## How it shows

An independent check of [staged bindings](import-binds-before-it-raises-a-limit.md) stopped an import that binds an existing exchange. A worker whose results have no subscriber lost its channel 759 times in 12 s.
That lasts until the import is repeated or released.

## Cause

A node knows that an exchange has staged bindings, but not which.

## What is fixed

Under cluster version 4, the lease on an exchange that existed has its staged bindings too. A node tries them only for a message that has reached no queue, and refuses it only if one matches.
Each batch of an import waits for the holders, as a bind does. `broker`'s `TestAStoppedImportRefusesOnlyWhatItWillRoute` shows it.

## Why it is open

An import that changes policies still refuses all such messages, if any policy of the vhost gives an alternate exchange. That could take them once the import ends.
The state machine matches no patterns, so it cannot tell which exchanges will gain one. To confirm the messages would drop those of the file's own users.

## Test

`broker`: `TestAStoppedImportOfAnothersAlternateRefusesNothing` is expected to fail.
