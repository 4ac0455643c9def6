# `reject-publish` and `max-stored-bytes` can be passed

Status: open

## How it showed

A restore passes `reject-publish`, and so do up to five minutes of [broadcasts to a subscriber whose node is silent](reject-publish-is-not-exact.md). Publishers on several nodes can each pass `max-stored-bytes` by what they have in flight.
A session of AMQP 1.0 passes `reject-publish` by one message for each ack that overtakes a rejection, and the sum has no bound. That is the cost of [taking a result for its job](../a-result-in-exchange-for-its-job.md).

## Cause, and what a fix would cost

None was built. Each of these limits is passed in place of something worse.

| what passes | the only other things that the queue could do with it |
|---|---|
| a broadcast to a silent subscriber | Nack it or hold its publisher, so that one dead subscriber stops all others for five minutes. Drop it or end the queue, so that a paused subscriber has a gap. Nothing tells a dead node from a paused one. |
| a restore | Leave out messages of the backup, which consumers held beyond the limit. A requeue passes the limit in RabbitMQ too. |
| a result over AMQP 1.0 | Lose its job, or [harm sound sessions](../a-result-in-exchange-for-its-job.md#weighed-again). |

`max-stored-bytes` has a cure. [Grants](../grants.md) cover moves and dead letters, and could cover publishes. But every node's first publish to a vhost would then wait for the metadata, and so would each one near the limit.

## Tests

`core.TestRejectPublishHoldsBesideASilentSubscriber`.
