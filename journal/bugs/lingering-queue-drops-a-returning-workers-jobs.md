# A dead worker's queue whose letter waits drops plain jobs at once, although the worker comes back to it

Status: fixed

## How it showed

A second independent check of dead workers' queues gave an auto-delete queue one letter that waited for a full dead-letter queue, and restarted its worker's node.
100 plain and 100 mandatory jobs were confirmed. Then the worker declared the queue and consumed. It got none, in 2 of 2 runs. The mandatory ones were in the quarantine, and the plain ones nowhere.

On v0.4.0 it gets all 200. The check judged that version worse, since this loses only what a prompt end of the queue would have lost too. The change was kept.

## Cause

Since [the fix for dead workers' queues](dead-workers-queue-still-confirms.md), `reviewEnd` begins to shed as soon as only its letters keep the queue from ending.
It drops every message that is not marked to be kept, and not only broadcasts.

## Fix

[A queue now closes, and is sealed later](../closed-queues.md). Its name is free while its letters wait, so the worker declares a new one. A job that comes before that has no route, and is returned if it is mandatory. This needs cluster version 5.

## Test

`core`: `TestAWorkerThatReturnsWhileItsFormerQueuesLettersWaitGetsItsJobs`.
