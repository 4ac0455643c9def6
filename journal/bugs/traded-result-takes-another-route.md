# A result's second try was lost if it took another route

Status: fixed

## How it showed

An independent check gave an AMQP 1.0 worker that ignores outcomes an `x-local-random` exchange with two full queues, of which one had `reject-publish-dlx`. It lost 13 to 18 of 60 jobs.

## Cause

[The second try](../a-result-in-exchange-for-its-job.md) tells a queue that it has refused this message before, and one that dead-letters what it refuses then refuses it again. But the first try had gone to the other queue.

## Fix

The second try says so only if it goes to the same queues as the first.

## Test

`broker`: `TestASecondTryIsStoredByAQueueThatHasNotRefusedTheFirst`.

## Cost

If the first try made a letter and the second takes another route, the result is there twice, and the second is flagged.
