# AMQP 1.0 consumers whose windows were smaller than a message stalled and evicted each other

Status: fixed

## How it showed

An independent review ran the first test of [unfinished deliveries](unfinished-deliveries-starve-others.md) after that bug's fix, and it still failed. An independent check of that fix then found worse, on real nodes:

- With 1 GiB, two workers had jobs of 15 MiB that took 70 s. Each was closed in turn for the other's sake, and no job was done in 156 s. v0.4.0 did four.
- With 512 MiB, one idle delivery of 200 KB kept another consumer from a message of 15 MiB for all of 150 s. With v0.4.0 that took 1 s.

No release had this bug.

## Cause

That fix bounded unfinished deliveries at a third of the memory for deliveries, and closed a client that kept another waiting for a minute. One or two large messages fill that third.
A client with under 256 KiB counted towards the bound, but was never closed.

## Fix

We undid that fix, so its bug is open again. A client is closed only while the node is short of memory.

## Test

`gateway`: `TestSmallWindowsDoNotWaitForEachOtherWhileTheNodeHasRoom`.

## Cost

Enough unfinished deliveries again stop a node's other consumers for a minute.
