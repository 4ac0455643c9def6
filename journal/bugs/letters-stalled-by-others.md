# One dead-letter queue without a majority stopped the dead letters of sound queues

Status: fixed

## How it showed

Sixty queues had letters for a queue whose node was dead. Of 1,000 messages that were delayed by 1 s between two other queues, none arrived within 45 s.

## Cause

A queue kept its letters in memory for as long as it waited for their target, and all of a node's queues share that memory.

## Fix

A session gives dead letters back after 2 s without a leader. Their queue then frees its memory, and only *knocks*, with an empty letter, until the target answers
(then `deadletter/shipment.go`, which [cursors](../letter-cursors.md) have since replaced). Other queues on the node see that the target is stalled, and knock from the start.

## Test

`sim`: `TestATargetThatIsDownHoldsUpOnlyItsOwnSources`.

## Cost

After an attempt without a verdict, letters take one more commit, and are read again.

## Attack

An independent check reran the scene, which passes, and saw the test fail without the limit of 2 s. It found that freeing the letters could [send one empty](dead-letter-sent-empty.md), which is fixed.
