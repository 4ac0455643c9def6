# The dead letters of an ordinary delayed broadcast were quarantined

Status: fixed

## How it showed

A broadcast went to 600 queues, which each dead-lettered to two more, and none arrived. No command moved them back, and a user who might read `amq.*` could read them.

## Cause

The bound on how far dead-lettering may multiply a message was meant for cycles, and also caught two plain steps.

## Fix

The low bound holds only where queues dead-letter to each other. `drover quarantine move-back` returns letters, and reading one takes the permission to read its source: see [ordinary-applications.md](../ordinary-applications.md#dead-letters). This was mended after `5234f1b`.

## Test

`TestADelayedBroadcastArrivesThoughEachCopyIsMultipliedAgain` and `TestQuarantineShowsALetterOnlyToThoseWhoMayReadItsSource` in `internal/frontend/broker`.

## Cost

None.
