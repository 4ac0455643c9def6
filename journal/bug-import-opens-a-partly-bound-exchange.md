# An import let publishers reach an exchange that it had only partly bound.

Status: fixed

## How it showed

Found by reading, after [the fix for a restore](bug-import-lets-publishers-in-early.md), and then shown in a test. A new exchange had 1,200 bindings. A user who had a permission already published while they were being made, and the message was confirmed and dropped.

## Cause

An exchange was made with its first bindings, and one command holds about 500.

## Fix

An exchange whose bindings take further commands is made as unfinished, and the command with its last binding finishes it (`markUnfinished` in `meta/definitions.go`). Until then a publish to it gets 404, as it did before the exchange existed, with the reason.

## Test

`broker`: `TestAnImportedExchangeTakesNoMessageUntilItHasAllItsBindings`.

## Cost

If the import stops in between, the exchange refuses publishers until the import is repeated or the exchange is deleted. The metadata has a new format.
An exchange that existed before the import takes messages throughout, by the bindings that it has. An unfinished one still routes what reaches it from another exchange or as a dead letter.
