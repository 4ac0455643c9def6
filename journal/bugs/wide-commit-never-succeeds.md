# A commit to very many queues could never succeed

Status: fixed

## How it showed

In an independent check of applications, 2,000 tiny results for a fanout of 300 queues failed ten times under a delivery limit of 3. v0.4.0 had committed them.
A result larger than its empty target's `x-max-length-bytes` failed 50 times and held up all jobs behind it, in v0.4.0 too.

## Cause

A commit that its addresses made too large was refused. And every refusal counted as an outage, which charges nothing.

## Fix

A commit that is too wide takes the two steps of one that is too large. That is decided before anything is sent, and it keeps no addresses.
A result that is larger than its target [still comes again for ever](hopeless-batch-blocks-its-queue.md).

## Test

`broker`: `TestACommitThatItsAddressesMakeTooLargeKeepsNoneAndWaitsForItsSource`.

## Cost

[A wide commit is not atomic](wide-commit-is-not-atomic.md) before cluster version 4.
