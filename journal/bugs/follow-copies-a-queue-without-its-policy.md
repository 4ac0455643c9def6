# `migrate --follow` copied a new queue without its policy

Status: fixed

## How it showed

An independent check of the operator's tools found this. A delay queue lacked its dead-letter route at the target, and 0 of 100 confirmed messages arrived. Both runs exited with 0.

## Cause

The copy of new routes left out policies, and did not judge the target.

## Fix

[The copy during a run is deleted](../migrate-copies-definitions-once.md). The next start copies both, with all its checks.

## Test

`interop`: `TestNewDefinitionsAreReportedAndWaitForTheNextRun` shows that nothing is copied during a run, and that the operator is told.

## Cost

The operator restarts the mover after a change.
