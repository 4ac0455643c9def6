# A queue that `migrate` skipped, or that was made early in a long import, expired at the target with its bindings.

Status: fixed

## How it showed

An independent tester of the migration found that an unused queue expired at the target with its bindings, so that confirmed messages later reached no queue. [An earlier fix](migrate-lets-a-queue-expire.md) had ended that scene. Reading it showed two cases that were left.

## Cause

The mover renewed only the queues whose messages it moved, though it copies the definitions of all. And it can renew none until the import has ended, since only then has it a login.

## Fix

It renews skipped queues at the target too, and its note names them. Once it is renewing, it looks for each expiring queue at the target, and copies the definitions once more if one is missing. Between runs, queues expire as usual.

## Test

`interop`: `TestASkippedQueueKeepsItsBindingAtTheTargetWhileTheMoverRuns` and `TestAQueueThatExpiresDuringTheImportIsMadeAgain`.

## Cost

A second import in such a run, also if the target has refused an expiring queue.

## Attack

By an independent tester, at `ae7e48a`. In the finder's scene with a real RabbitMQ, all nine queues received every confirmed message. The two new real-time tests each passed 6 of 6 times on a busy machine. The fix brought a regression: if a skipped queue with an expiry is in a vhost that has no connection left at the target, the run moves nothing in any vhost and fails after two minutes. The earlier build moved everything in the same three scenes.

That is [mended](migrate-stopped-by-a-skipped-vhost.md).
