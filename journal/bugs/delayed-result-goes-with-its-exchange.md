# A commit dropped its job and a delayed result, if the result's auto-delete exchange had been deleted

Status: fixed

## How it showed

An independent check saw it by reading. A worker publishes a delayed result in a transaction, another client deletes the exchange, and the worker commits. In a test of 16 such scenes, the two with an auto-delete exchange that stays deleted got `tx.commit-ok`, and kept neither job nor result.

## Cause

A commit may outlive an auto-delete exchange whose queues are all temporary, since its last subscriber may leave at any time. A delayed message's only queue is the exchange's own, which passed for a subscriber's.

## Fix

A message that would wait in a delayed exchange needs that exchange at the commit, which otherwise fails with 404.

## Test

`broker`: `TestAJobOrItsDelayedResultOutlastsTheDeleteOfItsExchange`.
