# `migrate` exited with 0 although an auto-delete queue, a stream or a subscription still had messages

Status: fixed

## How it showed

An independent check saw it by reading. The mover skips such queues by itself. Its last run exited with 0, on which the runbook lets an operator stop the source.

## Cause

A skipped queue counted only if it could dead-letter into a moved one, whoever had skipped it.

## Fix

A queue that the mover skips by itself is counted at the end, as those are. While it has messages the exit code is 3, until `--skip` or `--only` leaves it out. Exclusive queues do not count, since no stop of the source leaves them an owner.

## Tests

`interop`: `TestAMoveIsNotDoneWhileAnAutoDeleteQueueHasMessages`, and its twin for RabbitMQ 4. `migrate`: `TestAQueueThatWasDeclaredDuringTheRunIsReported`.

## Cost

A stream is never empty, so it needs `--skip`.
