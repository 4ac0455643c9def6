# An auto-delete exchange can outlive its last queue

Status: fixed

## How it showed

After a node's pause and a second declare, [the exchange stayed](../exchange-outlives-its-queue.md) for ever without a binding.

## Cause

It was kept on purpose, since a delete could fail the bind of a client that is coming back. Nothing ended that wait.

## Fix

Under cluster version 7 the exchange is spared for eight minutes. If nobody declares or binds it meanwhile, it goes as if its queue had ended only then, which is what a broker that notices a failure late does anyway.
A delayed exchange first passes on the messages that wait in it. A new leader of the metadata begins the eight minutes again.

The length is a guess. Five minutes was too short for the test in which a client declares during the fault and binds six minutes later.
To decide exactly, by whether the declare came before the subscriber left, needs the order of two events at different nodes. After a failure nobody has that.

## Test

`core`: `TestAnAutoDeleteExchangeGoesWithItsLastQueueEvenAfterAPause` and `TestASparedExchangeWaitsForADeclareOrABind`.

## Cost

A client that declared the exchange during the fault, and binds nothing for eight minutes, loses it, as it would have by declaring a moment earlier.
