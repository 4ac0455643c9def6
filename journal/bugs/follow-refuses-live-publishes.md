# `migrate --follow` made the target refuse publishes of applications that had moved

Status: fixed

## How it showed

An independent check of the operator's tools found this. Six binds at the source cost up to 6 nacks and 5 closed channels at the target.

## Cause

Each binding was copied by an import, during which its exchange refuses what it cannot route.

## Fix

[The copy during a run is deleted](../migrate-copies-definitions-once.md). Only a start imports.

## Test

`interop`: `TestNewDefinitionsAreReportedAndWaitForTheNextRun` shows that nothing is copied during a run, and that the operator is told.

## Cost

The operator restarts the mover after a change.
