# Over AMQP 1.0, a late ack still counts although its worker has not read a rejection

Status: open

## How it showed

The project's own audit lists it. A worker sends its result unsettled, ignores the outcome, and accepts its job later. If the result was refused or had no route, both are gone.

## Cause

That worker sends the same frames, at the same times, as a sound one which has read the outcome and dealt with it. [The argument](../what-no-broker-can-do.md#5-an-ack-crosses-its-results-rejection) was attacked independently, and stands.

## What was tried

An ack that overtakes the outcome now has one result stored in exchange: see [the design](../a-result-in-exchange-for-its-job.md). v0.5.0 quarantined the jobs of later acks, and so [the finished jobs of sound sessions](retried-result-quarantines-finished-jobs.md).

## Test

`broker`: `TestALateAckDoesNotCountForAResultThatWasRefused`, which is expected to fail.

## What is left

- An ack that comes over 50 ms after the outcome is ready.
- A job's further results, and a result that some of its queues have saved.
- A result that is invalid, or is for a missing exchange.
- A result without a route at a fanout, topic or headers exchange, which looks like an event without a subscriber.
- A result that a queue with `reject-publish-dlx` refuses, if that queue's dead-letter exchange has no route.
- A burst of large results, whose acks the node itself reads over 50 ms late.
