# A full target loses the jobs of an AMQP 1.0 worker that does not wait for outcomes

Status: open

## How it showed

An independent check ran a stock Qpid JMS listener with non-persistent results, whose `reject-publish` queue was full for 10 s. Of 100 confirmed jobs, 90 were gone without a result. With no route, all were.

## Cause

[Only the acks that have arrived before a rejection are undone](ack-counts-before-its-results-rejection.md). Each redelivery runs that race again, and a job lost it after about 12 rounds.

## What was considered

A later ack looks the same whether its client has read the rejection or not. To undo it would repeat for ever the job of a worker that gives up a result on purpose.
To hold the result until there is room would deny the rejection to a worker that waits for it, and would not help without a route. Neither was built.

## Test

`broker`: `TestAnAckThatCrossesItsResultsRejectionLosesNoJob`, which is expected to fail.
