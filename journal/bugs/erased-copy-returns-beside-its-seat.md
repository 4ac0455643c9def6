# After damage to the log, a node had an erased copy of a queue beside the queue's seat

Status: fixed

## How it showed

The simulator's ledger said that a node made one replica twice, in `TestShelves` at seed 354. `TestSleepers` had said the same once. No release had it.

## Cause

A hole in the log took the tombstone of an earlier replica. Its records then count again, but normally the stream of the later replica hides them.
That later replica was a seat, which has no stream. So the node opened both.

## Fix

When the log is opened, a seat hides the streams of all earlier replicas of its queue. That costs one map entry for each seat while the log is read.

## Test

`wal`: `TestASeatHidesItsOldStreamAndThoseOfEarlierReplicas`, which failed before.
