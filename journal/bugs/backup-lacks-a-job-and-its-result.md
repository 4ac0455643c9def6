# A complete backup lacked both a job and its result

Status: fixed

## How it showed

The guarantees admitted it. An independent check of the known issues had a worker publish, await the confirm, and acknowledge. About 100 of 2,000 jobs were in neither queue.

## Cause

A pass compared only the counts of letters and of atomic results. It did not count acks, so the results could be captured before the jobs.

## Fix

Acks count as departures, and a hold keeps them out of the log. A pass covers all vhosts together, since a worker may use two. See [the design](../backup-as-a-cut.md).

## Test

`backup`: `TestABackupHasEachJobOfAPipelineOrItsResult`. `queuehost`: `TestAcksWaitForAHoldAndNoLonger`. `sim`: the storm `BackupsAmidWorkers`.

## Cost

Every backup of busy queues now holds them for a moment, and takes snapshots five times instead of once. The design has the figures.
