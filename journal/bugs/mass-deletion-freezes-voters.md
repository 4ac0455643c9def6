# Any user could freeze the metadata's voters by deleting a chain of auto-delete exchanges

Status: fixed

## How it showed

On nodes of 4 GiB, a client made a chain of 472,000 auto-delete exchanges, and deleted the first. Another vhost waited 8.4 s for a confirm. By reading, many deletions of heavily bound exchanges in one entry did the same.

## Cause

An entry is applied in one turn, and only the catalog bounded the bindings that it removed.

## Fix

An entry takes no more commands once they remove 5,000 bindings. Auto-delete follows as many again, and the metadata leader deletes the rest of a chain with further commands.
Those spare an exchange that has been declared or bound meanwhile.

## Test

`TestNoEntryRemovesMoreThanItsShareOfBindings` in `internal/control/controller`.

## Cost

The far end of so long a chain goes a moment after the deletion is answered. An exchange's record has a new field, and a new leader looks at every exchange once.

## Attack

An independent check killed the metadata's leader in the middle of a chain of 20,000, and the rest stayed. A new leader now finishes it: `TestANewLeaderFinishesTheDeletionOfAChainOfExchanges`.
