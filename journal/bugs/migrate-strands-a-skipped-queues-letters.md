# `migrate` exited with 0 while a skipped retry queue still fed a moved one

Status: fixed

## How it showed

An independent check of the manual moved an application from RabbitMQ 4.2.5. The dry run advised `--skip` for a queue that delays retries by a TTL. The last run, with that flag, exited with 0, and the runbook said that RabbitMQ could be stopped.
Five messages then expired into the work queue at RabbitMQ, which had just been reported empty.

## Cause

The mover took "done" to mean that the chosen queues are empty now. It never asked what else at the source could fill them.
The same held for queues that it skips by itself: auto-delete and exclusive ones with a dead-letter exchange, and the queue of a Drover's delayed exchange.

## Fix

`feeders.go` works back from the chosen queues through bindings, alternate exchanges and dead-letter routes. A skipped queue that leads to a chosen one is a *feeder*, and the move is not done while a feeder holds a message or is not counted.

A quorum queue's figures are up to 11 s old. So a message that has just left a feeder can be missing from both queues' figures. The mover therefore reads them once more for each step of the longest route that it has found.

We did not simply count every skipped queue that has a dead-letter exchange. With a dead-letter policy on all queues, no run with `--only` would then have exited with 0.

## What it costs, and what is left

- A run with feeders ends 11 s later for each step, and 22 s later for the first if all queues are classic, since it no longer takes the short cut for those.
- The keys of bindings are disregarded. If several queues share a dead-letter exchange and `--only` names one of its targets, each of them counts as a feeder.
- The steps are counted along each feeder's shortest route. A message that takes a longer one, and hops within each 11 s, could still be missed.
- RabbitMQ's plugin for delayed exchanges keeps its messages in no queue, and the mover does not count them. We had no such plugin to test with. The runbook's last step and the known issues say to wait for the longest delay.

The last two [have since been mended](migrate-ends-too-soon.md).

## Tests

`interop`: `TestTheMoverIsNotDoneWhileASkippedQueueCanDeadLetterIntoAMovedOne`, against RabbitMQ 4.
`migrate`: `TestASkippedQueueKeepsTheMoveOpenOnlyIfItLeadsToAMovedOne` and `TestAMessageThatHasJustLeftAFeederIsFoundInTheNextQueue`.
