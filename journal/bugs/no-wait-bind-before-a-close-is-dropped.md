# With no fault, a bind or declare with `no-wait` was dropped if its client exited at once

Status: fixed

## How it showed

An independent check of [an earlier fix](abandoned-bind-undoes-an-unbind.md) found it. A script sent a bind and a close, and did not wait. Only 26 of 40 binds took effect, against all in v0.4.0. No release had the bug.

## Cause

That fix sent nothing once the client had gone. But a first attempt is often turned back for a removal that came before it, and a bind may need a lookup first. By then the connection had closed.

## Fix

A declare or bind goes on without its client until its first attempt is overdue. That is the time after which it would be sent again anyway, so it grows with the load, and does not count the wait for a turn.
A command that names a queue by its ID can undo nothing, and is again sent however late, as in v0.4.0.

To exempt only `no-wait` would have missed clients that just do not read their answers. To undo the whole fix would have brought its bug back for long cuts too.

That fix and its tests have since been [replaced](../abandoned-requests.md).

## Test

`core`: `TestADeclareOrBindAppliesAlthoughItsClientHangsUpAtOnce`.

## Cost

The earlier bug is open again for short cuts and for pauses.
