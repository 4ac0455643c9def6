# At a limit, an AMQP 1.0 result was rejected while its job's ack counted on another session

Status: fixed

## How it showed

The author of [the fix for one session](rejected-results-lose-their-jobs.md) suspected it, and we staged it on a real node. A client that ignores outcomes, as Qpid JMS does for non-persistent messages, would lose both job and result. No release had this bug.

## Cause

Only the deliveries of a message's own session counted as its possible jobs.

## Fix

No message is rejected for keeping consumers waiting once another session of its connection has had a delivery. To count only unsettled ones would not do, since a shut window lets the ack arrive before its result.

## Test

`gateway`: `TestAResultIsNotRejectedIfItsJobCameOnAnotherSession`.

## Cost

Such messages wait for room, as in v0.4.0.
