# `reject-publish` and `max-stored-bytes` can be passed

Status: open

## How it showed

A restore passes `reject-publish`, and so do up to five minutes of [broadcasts to a subscriber whose node is silent](reject-publish-is-not-exact.md). Publishers on several nodes can each pass `max-stored-bytes` by what they have in flight.
A session of AMQP 1.0 passes `reject-publish` by one message for each ack that overtakes a rejection, and the sum has no bound. That is the cost of [taking a result for its job](../a-result-in-exchange-for-its-job.md).

## Cause

To nack those broadcasts would fail publishers for one dead subscriber. [Grants](../grants.md) cover moves and dead letters, and not publishes.

## Fix

Not built: grants for publishes.

## Tests

`core.TestRejectPublishHoldsBesideASilentSubscriber`.
