# A delete during a pause of the worker's node leaves neither the job nor its result

Status: fixed

## How it showed

An independent check of requeues and failed commits deleted a queue while a worker's node stood still for 0.8 s. The worker's commit then had no effect, since its job had gone back. Its result was neither stored nor in the quarantine, and no other worker had had the job.

## Cause

The delete fenced the silent node, and then took the job. [A failed commit](refused-commit-loses-a-deleted-sources-result.md) did not count a delivery that had gone back as one of a deleted queue.

## Fix

Any delivery of a deleted queue counts. A failed commit now also asks the queues of those that have gone back, through a new session if the old one has ended.
To store the result in its queue would [double it](delete-hides-that-a-job-went-back.md) if another worker had finished the job.

## Test

`broker`: `TestTheResultOfAJobThatWentBackIsKeptOnlyIfItsQueueIsThenDeleted`.

## Cost

If another worker did finish the job before the delete, the quarantine gets a second result. A commit whose job has gone back is refused one entry later.
