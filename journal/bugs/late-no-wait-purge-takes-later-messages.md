# A purge, delete or unbind with no-wait that a node read late took newer messages

Status: fixed

## How it showed

[We had chosen this](../abandoned-requests.md), and an independent record of clients then showed it on real nodes. A script sent a purge with `no-wait` to a paused node, and exited.
Twenty messages were confirmed through another node 2 s later. The first node woke, and purged all twenty. A delete did the same, and an unbind undid a later bind. v0.5.0 had withdrawn all three.

## Cause

We had sorted requests by whether they ask for an answer, and carried out all the others. That is right for a declare or a bind, since to drop a sound one loses later messages.
For a removal it is the other way round: one that is dropped loses nothing, and one that is late does. The same mistake let such a request outlast its client by 3 s behind a cut.

## Fix

A removal is withdrawn once its socket shows a hang-up, whether or not it asks for an answer. That deletes the 3 s.

With `no-wait` it is also withdrawn if the node has stood still since it can have been sent, although its client is still connected. That client takes the request for done, and may be publishing on another connection.
Its channel fails with 406, and the text gives the reason.

| option | verdict |
|---|---|
| Withdraw only after a noticed standstill, so that a script may still purge and exit at once | A pause of 200 ms, or a cut, would still lose messages. |
| Carry it out if it is done within 100 to 250 ms of its arrival, by the kernel's time of the last data | The same, for shorter faults. Any such window loses a message that is confirmed inside it. |
| Have the claim return the age of the queue's newest message, and purge if that is older than the request | This needs no threshold, and keeps the sound script. But the kernel dates only the last bytes, and deletes of exchanges and unbinds would each need their own form. It was not built. |
| **Withdraw at a hang-up, and at a standstill** | Chosen. |

## Cost

A client that sends such a removal and drops its socket without `connection.close` loses the request, as it did in v0.5.0. One that closes in order does not.
For about 0.2 s after a standstill, a sound removal with `no-wait` fails its channel, since the node cannot tell it from a late one.

A client that stays connected can still have its removal held up by a cut or an election, and a [proxy can hide a hang-up](../abandoned-requests.md#what-is-not-fixed).

## Tests

`core`: `TestAfterAPauseARequestAppliesOnlyIfItsClientWaitsOrItRemovesNothing`, `TestARemovalWithNoWaitThatACutHoldsUpTakesNoMessageFromAfterItsHangUp` and `TestARemovalWithNoWaitThatIsReadLongAfterAPauseIsRefusedWithItsReason`.
`gateway`: `TestAChangeThatArrivesWithItsHangUpIsCarriedOutOnlyIfItHasNoWaitAndRemovesNothing`. `interop`: `TestAfterAPauseAnAbandonedRequestIsCarriedOutOnlyIfItHasNoWaitAndRemovesNothing`.
