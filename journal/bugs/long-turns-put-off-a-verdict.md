# A node with many long turns can take a silent peer for alive without end

Status: open

## How it showed

In [one of ten drains of 48 overloaded nodes](../standstills.md#at-full-size), a paused node counted as live for 32 s. Its queues waited meanwhile, and status said that enough of their nodes were up.

## Cause

By reading, and in a test of two nodes: each turn of over 250 ms begins the count of a peer's silence anew. If such turns come more often than the patience lasts, there is never a verdict.

## What was tried

Beginning anew only once in a silence, or after a standstill of 2 s, is four lines in `Mesh.tick`. It passed this test, the tests of overload, and 16 seeds of three storms.
But one of three runs at full size with it stopped before any fault, since the metadata did not answer. The host's load average was over 200, so that may have had another cause, and it was not traced.
False verdicts would be the worse bug, so the change waits for runs on a quiet machine.

## Test

`peer`: `TestANodeWithManyLongTurnsTellsASilentPeerFromOneThatAnswers`, which is expected to fail.
