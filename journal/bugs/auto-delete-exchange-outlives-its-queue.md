# An auto-delete exchange can outlive its last queue

Status: open

## How it showed

After a node's pause and a second declare, [the exchange stays](../exchange-outlives-its-queue.md) without a binding.

## Cause

It is kept on purpose, since a delete could fail the bind of a client that is coming back.

## Fix

Not built: to delete it after a grace.

## Tests

`core.TestAnAutoDeleteExchangeGoesWithItsLastQueueEvenAfterAPause`.
