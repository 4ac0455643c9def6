# A transaction with one ack stored twelve times its vhost's `max-stored-bytes`

Status: fixed

## How it showed

In an independent check of limits, one commit stored 48 MiB under a limit of 4 MiB, and got `tx.commit-ok` after 50 s.

## Cause

A message counted as stored once its `Vet` was answered. The node forgot it four seconds later, when the census should have had it, but nothing was stored yet. So the vhost opened again every four seconds.

## Fix

A commit enters its vhost as one message would: whole, when there is room, and never if it alone exceeds the limit. It counts until it ends. See [the design](../commits-fail-closed.md).

## Test

`broker`: `TestAVHostsLimitJudgesACommitWhole`.

## Cost

An atomic transaction that is larger than its vhost's limit is refused.
