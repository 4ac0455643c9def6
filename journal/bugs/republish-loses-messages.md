# `republish` reported messages that were dropped as repeats, pushed live ones out, and stripped fields

Status: fixed

## How it showed

An independent check of the operator's runbooks got "Published 100 messages" from a de-duplicating queue that kept none. Under a limit of 100, 80 old messages pushed out 60 live ones. An AMQP 1.0 message with a user ID lost its subject.

## Cause

`republish` had its own way to put a message back, which sent some as ordinary publishes, and cleared the user ID. The stored sections then no longer matched.

## Fix

It sends every message as `migrate` does, by `Header.AsMoved`. An administrator may restore another's user ID. Reading also showed that a stray `}` ended the file without an error, which is now one.

## Test

`interop`: `TestRepublishDropsNoRepeatEvictsNothingAndAltersNothing` and `TestRepublishDoesNotStopSilentlyAtAStrayBrace`.

## Cost

The user always needs the tag that the runbook names.
