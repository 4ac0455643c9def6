# One small transaction took a node to twice its memory limit

Status: fixed

## How it showed

An independent check of limits acked one job and published 50,000 results of 10 bytes to a fanout of 300 queues. The node reached 519 MiB under a limit of 256, and every vhost was blocked.

## Cause

The commit kept an address for each message and queue, in no account, and measured them only after it had built them all.

## Fix

The rehearsal measures the addresses. A commit that they make too large keeps none, and stores its messages before its acks. Any other waits its turn in an account for them. See [the design](../commits-fail-closed.md).

## Test

`broker`: `TestACommitThatItsAddressesMakeTooLargeKeepsNoneAndWaitsForItsSource` and `TestWideCommitsTakeTurnsWithTheMemoryForTheirAddresses`.

## Cost

Before cluster version 4, such a transaction is [not atomic](wide-commit-is-not-atomic.md).
