# After a pause of under half a second, an abandoned declare can undo a later delete

Status: fixed

## How it showed

An independent review staged, in simulated time, what [an earlier fix](abandoned-bind-undoes-an-unbind.md) left. A client sends a declare to a paused node, and hangs up. The queue is deleted through another node. The first resumes after about 100 ms, and the queue is back.
It repeats on three real nodes. By reading, a bind can undo an unbind in the same way.

An independent check of abandoned requests showed it after a pause of 2.7 s too, when the node's machine dropped its clients' packets meanwhile, as a frozen virtual machine does.
The binds were sent again by TCP, arrived after the thaw, and undid 5 of 5 answered unbinds. Without the drops none did. v0.4.0 has it too.

By reading, two other requests are taken as new if a cut also holds back what their client has sent. No test shows either.

- [A cancel](late-cancel-deletes-a-redeclared-queue.md) that arrives after its consumer has come back ends an auto-delete queue that was declared again, with its messages.
- [A request over HTTP](abandoned-http-request-outlives-its-client.md) whose client's close has yet to arrive still purges, unbinds or deletes.

## Cause

A node takes a method as sent when it reads it, unless it has noticed a standstill. That takes half a second.

## What was tried

We had the node note its running every 50 ms, and take 100 ms for a standstill (`standstillMin` in `session/thaw.go`). The test below then passed. On three real nodes, one was paused for 0.2 s, ten times for each cell of the table:

| during the pause | the queue should | it exists today | it exists with that change |
|---|---|---|---|
| a declare and a hang-up, and then the delete | be gone | 10 times | never |
| the delete, and after its answer a declare with `no-wait` and a close | exist | 10 times | **never** |

The node reads the same bytes at the same time in both rows, so any threshold only chooses which row is wrong. A busy node has turns of 100 ms with no fault at all, and would drop sound declares. We took the change back.

## Fix

[A request that asks for an answer is carried out only if its socket shows no hang-up](../abandoned-requests.md), and one with `no-wait` always is. That tells the two rows apart without a threshold.

**Bytes that are held back were not fixed.** The node reads what a waiting client would have sent, so that part is the client's contract, and so is a request with `no-wait` in a pause.

## Test

`core`: `TestADeclareThatIsAbandonedInAnUnnoticedPauseDoesNotUndoADelete`. `gateway`: `TestAChangeThatArrivesWithItsHangUpIsCarriedOutOnlyWithNoWait`. `interop`: `TestAfterAPauseAnAbandonedRequestIsCarriedOutOnlyWithNoWait`.
