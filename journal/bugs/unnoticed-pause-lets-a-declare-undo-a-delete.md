# After a pause of under half a second, an abandoned declare can undo a later delete

Status: open

## How it showed

An independent review staged, in simulated time, what [an earlier fix](abandoned-bind-undoes-an-unbind.md) left. A client sends a declare to a paused node, and hangs up. The queue is deleted through another node. The first resumes after about 100 ms, and the queue is back.

By reading, a bind can undo an unbind in the same way. And a `DELETE` over HTTP that gets 404 stops no declare, whatever has held that up.

## Cause

A node takes a method as sent when it reads it, unless it has noticed a standstill. That takes half a second.

## What is left to try

Nothing was built. The kernel's time of arrival would tell such a pause from bytes that were slow. No rule covers those: a declare and a close that arrive after the delete are what a sound client with `no-wait` sends.

## Test

`core`: `TestADeclareThatIsAbandonedInAnUnnoticedPauseDoesNotUndoADelete` is expected to fail.
