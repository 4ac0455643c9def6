# An AMQP 1.0 ack counted although its result was rejected after it

Status: fixed

## How it showed

An independent check ran a stock Qpid JMS listener with non-persistent results, whose queue had no majority for 40 s. All 200 confirmed jobs were gone, without a result. `send` never threw.

## Cause

The results were rejected after 30 s, and a written rejection lets the acks behind it count. That client does not wait for such outcomes, and its acks had arrived long before.

## Fix

A message that arrives while its session has an unsettled delivery is kept through any outage, as a settled one is. If a queue refuses it, the acks that already wait behind it are undone, and their jobs come again.
To end the session instead would break workers that send a rejected result again.

Two kinds of ack still count. One arrives after the rejection, when the client could know, and may have sent the result again. The other is from a session that consumes the queue to which it published.
If those were undone, a session that floods its own full queue could never empty it.

Since [a written outcome counts as told](../a-written-outcome-counts-as-told.md), acks are undone only for Qpid JMS. The message is still kept through an outage.

## Test

`broker`: `TestAPossibleResultOutlastsAnOutage`.

## Cost

Such a message gets no outcome during an outage. While a target is full, a worker that does not wait repeats its jobs, and [can still lose them](ack-crosses-its-results-rejection.md).
