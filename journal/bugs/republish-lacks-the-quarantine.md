# `republish` stopped at the first letter of a quarantine that the cluster did not have yet

Status: fixed

## How it showed

An independent check of salvage brought a node's file to a new cluster. No definitions make that queue, and no client may declare it, so none of the later messages came.

## Cause

Only a restore had a step that makes it.

## Fix

An administrator's passive declare with the mover's argument makes the quarantine.

## Test

`interop`: `TestRepublishBringsLettersToAVHostThatHasNoQuarantineYet`.
