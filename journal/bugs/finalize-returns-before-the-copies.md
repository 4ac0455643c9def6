# `upgrade finalize` said that it was done while non-durable queues had one copy

Status: fixed

## How it showed

An independent check of applications finalized an upgrade with 300 non-durable queues, had a message confirmed, and killed that queue's node. A get then ended with 541, although two of three nodes ran.

## Cause

The entry that raises the version only asks for the copies. The command waited only for that entry.

## Fix

The command also waits until the status says that every queue has all its copies. At its timeout it says that the version is raised and that copies are missing. It can be run again.

To hold confirms until the copies exist would stop such a queue's publishers for as long as its backlog takes to copy. So until the command succeeds, the queue may confirm with one copy, as it did before.

## Test

`cli`: `TestFinalizeIsNotDoneUntilEveryQueueHasItsCopies`. `core`: `TestAClusterIsNotWholeAfterTheUpgradeUntilNonDurableQueuesHaveTheirCopies` checks the status on which it relies.

## Cost

The command also waits for moves that have other causes, such as a drain. It times out if those are paused, or if a node with copies goes down.
