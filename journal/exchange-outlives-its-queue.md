# An auto-delete exchange that outlives its last queue

An independent check of v0.5.0 saw one exchange of 240 stay after its last queue had gone. Its record does not say more.

## When it happens

The metadata spares an exchange in one case only: it was declared again since its last new binding, and its queue's end counts as late. An end is late after a failure, a drain or a change of the metadata's leader, or if it took 3 s.
A node then cannot tell whether the declare came before the subscriber left, or was that subscriber's own, [on its way back through another node](bugs/short-cut-takes-a-redeclared-exchange.md).

We played 32 scenes in simulated time: a cancel, a close, a hang-up and a delete; an exclusive queue or not; a second declare or not; and a pause of the metadata's leader for 4 s or not.
The exchange stayed in the 8 that had both the declare and the pause, and in none of the other 24. `TestAnAutoDeleteExchangeOutlivesItsQueueOnlyAfterAFaultAndAnotherDeclare` keeps them.

## Why it stays so

What is left is the exchange that the same declare would have made a moment later. It has no binding and no message. In all 8 scenes it went with its next subscriber.
A publish to it is unroutable, as it is to any new exchange, where a missing one would give 404. It costs its record until then, and [the manual](../docs/compatibility.md#temporary-queues) says so.

The other error is worse. To delete it fails a returning subscriber's bind with 404. So this was not changed at first, and we did not prove that the one sighting had this cause. It now [goes after a grace](bugs/auto-delete-exchange-outlives-its-queue.md).
