# At a limit, an AMQP 1.0 worker's results were rejected and its acks counted

Status: fixed

## How it showed

An independent check of applications ran a stock Qpid JMS listener, with automatic acks and non-persistent results, in a vhost that was full for 15 s.
Of 200 confirmed jobs, 150 were gone and had no result. `send` never threw. No release had this bug.

## Cause

[The fix for stopped consumers](full-vhost-stops-a-sessions-consumers.md) rejected held messages because acks waited behind them, and those acks then counted. This client does not wait for such a message's outcome.

## Fix

A message that arrives while its session has an unsettled delivery is never rejected for keeping consumers waiting. Its ticket records that, and all three places in which it can wait go by the ticket.
[The design](../consuming-at-a-limit.md#results-are-kept) has the alternatives.

## Test

`gateway`: `TestAHeldResultIsNotRejectedWhileItsJobsAckCounts`.

## Cost

Such a message [holds up its session's acks](possible-result-stops-a-sessions-acks.md) until there is room, as in v0.4.0.
