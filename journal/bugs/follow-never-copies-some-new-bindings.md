# `migrate --follow` never copied a binding that one export had without its exchange

Status: fixed

## How it showed

An independent check of the operator's tools found this. Of 1,000 new routes 6 never arrived, and their messages were dropped.

## Cause

RabbitMQ's export is no snapshot. The target refused such a binding, and the mover took it as copied.

## Fix

[The copy during a run is deleted](../migrate-copies-definitions-once.md). An exchange that the first export has missed is reported as a change.

## Test

`interop`: `TestNewDefinitionsAreReportedAndWaitForTheNextRun` shows that nothing is copied during a run, and that the operator is told.

## Cost

The operator restarts the mover after a change.
