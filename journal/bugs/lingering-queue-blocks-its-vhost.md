# A dead worker's queue whose letter waits passes its length limit, and blocks its vhost

Status: fixed

## How it showed

A second independent check of dead workers' queues gave an auto-delete queue one letter that waited for a full dead-letter queue, restarted its worker's node, and went on sending mandatory jobs.
The queue's `reject-publish` limit was 100 jobs (2 MB), and the vhost's 5 MB. It confirmed 250, and then an unrelated queue confirmed nothing, in 2 of 2 runs. Without a limit on the vhost it confirmed all 1,329, and stored each twice.

The queue shows no messages, and all the jobs are in the quarantine. Purging either frees nothing. Only room in the dead-letter queue, or a delete, would.

v0.4.0 confirms 100, nacks the rest and never blocks. But it ends the queue with those 100 jobs, so the check judged it worse for data, and this worse for uptime. The change was kept.

## Cause

[The fix for dead workers' queues](dead-workers-queue-still-confirms.md) has such a queue shed each message at once, so it is never full.
Letters are freed in order, so those that the quarantine has taken stay behind the one that waits, and count for the vhost.

## Fix

[A queue now closes, and is sealed later](../closed-queues.md). It takes no message while its letters wait. This needs cluster version 5.

## Test

`core`: `TestAQueueThatWaitsForItsLettersStoresNoMoreThanItsLengthLimit`.
