# An auto-delete queue lasted five minutes after its consumer's machine had come back on an empty disk.

Status: fixed

## How it showed

Seed 61000026 of `TestLifetimes`, at `7f1db28`, never came to rest. No message was lost.

## Cause

The queue [awaits a consumer that it has fenced](pause-deletes-queue.md) until that node restarts, refuses connections for 30 s, or is silent for 5 minutes.
An empty disk is another node, and it answers at the old address. So the old node did neither of the first two.

## Fix

A node that is down, and whose name another disk has taken, counts as one that refuses connections. If it still runs somewhere, it serves no client.

## Test

`TestAnAutoDeleteQueueEndsSoonAfterItsConsumersNodeIsReplaced`.

## Cost

None.

## Attack

By an independent tester, at `8c08065`. Only read, with no fault found. No disk was replaced.
