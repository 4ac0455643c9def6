# A queue that was declared during `migrate --follow` expired at both brokers

Status: fixed

## How it showed

An independent check of the operator's tools found this. Of 200 confirmed messages none was left, and both runs exited with 0.

## Cause

The mover copied the queue, but renewed only those that it had found at its start.

## Fix

[The copy during a run is deleted](../migrate-copies-definitions-once.md). The mover names the queue, and says to move no client until it has been started again. That run renews it.

## Test

`interop`: `TestNewDefinitionsAreReportedAndWaitForTheNextRun` shows that nothing is copied during a run, and that the operator is told.

## Cost

The operator restarts the mover after a change.
