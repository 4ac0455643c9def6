# A binding that was made at the source during `migrate --follow` was missing when the publishers moved

Status: fixed

## How it showed

An independent check of the operator's runbooks found this by reading. The runbook moves the publishers before the last run, so the target confirmed and dropped what only that binding routes.

## Cause

The definitions were copied once, at the start of a run that can last for days.

## Fix

The mover compares the source's definitions with those of its start, every few seconds and at its end. It names each change, and does not exit with 0. The runbook starts it again before the publishers move.
A first fix copied new routes as they appeared, and [brought six bugs](../migrate-copies-definitions-once.md).

## Test

`migrate`: `TestWhatCountsAsAChangeOfDefinitions`. `interop`: the cut-over of `TestMigrateBetweenDrovers`, and of its twins with RabbitMQ.

## Cost

The source spends up to a tenth of its time on exports. Users and permissions are not compared, and wait for the next run.
