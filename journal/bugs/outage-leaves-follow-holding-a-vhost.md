# After a node's outage, `migrate --follow` was refused by its own hold on a vhost

Status: fixed

## How it showed

An independent check of the operator's tools found this. A node died during a copy of new routes, and no route followed after its restart.

## Cause

The next copy was another file, so the unfinished import refused it.

## Fix

[The copy during a run is deleted](../migrate-copies-definitions-once.md). Only a start imports.

## Test

`interop`: `TestNewDefinitionsAreReportedAndWaitForTheNextRun` shows that nothing is copied during a run, and that the operator is told.

## Cost

The operator restarts the mover after a change.
