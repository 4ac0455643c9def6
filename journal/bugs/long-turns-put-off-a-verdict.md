# A node with many long turns can take a silent peer for alive without end

Status: fixed

## How it showed

In [one of ten drains of 48 overloaded nodes](../standstills.md#at-full-size), a paused node counted as live for 32 s. Its queues waited meanwhile, and status said that enough of their nodes were up.

## Cause

By reading, and in a test of two nodes: each turn of over 250 ms begins the count of a peer's silence anew. If such turns come more often than the patience lasts, there is never a verdict.

## Fix

A long turn begins the count anew only once in a silence, and later ones are merely left out of it. A standstill of over 2 s always begins it anew.
So a verdict still needs the whole patience in time during which this node ran, and a peer that answers at all ends the silence.

The change was held back at first. One of three runs at full size with it had stopped before any fault, at a load average of over 200, and was not traced. Those runs have not been repeated.

## Test

`peer`: `TestANodeWithManyLongTurnsTellsASilentPeerFromOneThatAnswers`.

## Cost

None is known.
