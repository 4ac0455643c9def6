# A binding that was made at the source during `migrate --follow` was missing when the publishers moved

Status: fixed

## How it showed

An independent check of the operator's runbooks found this by reading. The runbook moves the publishers before the last run, so the target confirmed and dropped what only that binding routes.

## Cause

The definitions were copied once, at the start of a run that can last for days.

## Fix

The mover exports the source every few seconds, and imports the vhosts, exchanges, queues and bindings that are new. While that fails it says so, and it does not exit with 0.
To copy everything again would also change policies under queues that it has already judged.

## Test

`interop`: the cut-over of `TestMigrateBetweenDrovers`, and of its twins with RabbitMQ.

## Cost

The source spends up to a tenth of its time on exports. New users and policies still wait for the next run.
