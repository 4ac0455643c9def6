# A copy that a recovery had given up deleted the recovered queue when its node was started.

Status: fixed

## How it showed

Two copies were cut off, and the queue expired on their side. It was recovered from the third. When the two were started, as the runbook says,
all 100 messages that had been confirmed since were erased.

## Cause

The metadata's leader and the gateways believed a seal from any copy, of any era.

## Fix

The record holds the era of the queue's latest recovery. The metadata believes a seal only from the queue's leader, in that era or a later one, and a gateway's request
to delete a recovered queue waits for that report. A copy tells gateways of its seal only once it has had the record and a leader in this run.
A copy from before the recorded era serves nobody, so two such copies can no longer confirm messages while the survivor is away.

## Test

`TestACopyThatWasGivenUpDoesNotDeleteTheRecoveredQueue`, in `internal/server/core`.

## Cost

Records and the deletion command have new fields. Deleting a recovered queue takes about 40 ms longer. A sealed queue whose copies restart without a majority stays listed as blocked.

## Attack

An independent check reran the scene on real processes, which held. It found [the same loss after a waiver](waived-copy-deletes-queue.md), which is now fixed.
