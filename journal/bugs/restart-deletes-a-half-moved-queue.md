# A brief outage of its node deleted a queue with one copy whose move's target had been given up

Status: fixed

## How it showed

It was suspected by reading [an earlier fix](dead-target-deletes-a-temporary-queue.md). An outage alone did no harm in a test. The queue was deleted once the metadata also changed its leader meanwhile.

## Cause

A copy reports its configuration only once it has had no leader for a second. A new leader took a report without one to show that the node could not carry the queue on.

## Fix

While the configuration is unknown, only a node that has reported no copy counts as unable. The source now also [goes on alone](dead-target-stops-a-temporary-queue.md).

## Test

`controller`: `TestATemporaryQueueOutlastsABriefOutageOfItsSourceAfterItsTargetIsGivenUp`.

## Cost

None.
