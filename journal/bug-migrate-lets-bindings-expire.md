# A queue that `migrate` skipped, or that was made early in a long import, expired at the target with its bindings.

Status: fixed

## How it showed

An independent tester of the migration found that an unused queue expired at the target with its bindings, so that confirmed messages later reached no queue. [An earlier fix](bug-migrate-lets-a-queue-expire.md) had ended that scene. Reading it showed two cases that were left.

## Cause

The mover renewed only the queues whose messages it moved, though it copies the definitions of all. And it can renew none until the import has ended, since only then has it a login.

## Fix

It renews skipped queues at the target too, and its note names them. Once it is renewing, it looks for each expiring queue at the target, and copies the definitions once more if one is missing. Between runs, queues expire as usual.

## Test

`interop`: `TestASkippedQueueKeepsItsBindingAtTheTargetWhileTheMoverRuns` and `TestAQueueThatExpiresDuringTheImportIsMadeAgain`.

## Cost

A second import in such a run, also if the target has refused an expiring queue.
