# A repeated restore could undo a later change of a password

Status: fixed

## How it showed

An independent check of the operator's tools named this as a lead, and a test confirmed it.

## Cause

The record of an interrupted or released restore names the definitions that it may have left half made. A later run replaced those, however they differed.

## Fix

It replaces a user only if that lacks some limits and is otherwise the same, a vhost or a parameter only if all that it has is the backup's, and no policy.

## Test

`internal/server/backup`: `TestARepeatCompletesAUserButUndoesNoLaterChange`.

## Cost

A limit that somebody removed between the two runs looks half made, and comes back.
