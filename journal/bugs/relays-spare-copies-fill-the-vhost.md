# Subscribers that come and go fill the quarantine with a relay's delivered events, until the vhost blocks

Status: fixed

## How it showed

A second independent check of dead workers' queues had a relay without confirms ack from its own auto-delete queue, and publish to a fanout with an alternate. There was no fault.
A durable subscriber got every event, and 3 to 7 others came and went each second. In 7 of 7 runs the quarantine also got 5 to 24% of the events, on a heavily loaded machine.
In 2 of 5 runs of 150 s they filled a vhost of 2 or 2.5 MB, and an unrelated queue confirmed nothing more. Purge the quarantine, or give it a consumer.

v0.4.0 quarantines nothing, but closed the relay's channel 12 to 46 times a run, and lost its backlog each time. The check judged that worse, so the change was kept.

## Cause

[The fix for such relays](ending-queue-closes-a-relay.md) keeps a publish that meets a queue's end whenever its route has a fallback.
Any match at an exchange with an alternate counts as that, even if another queue saves the message. Unlike a dead worker's letters, these count for `max-stored-bytes`.

## Fix

A publish that meets a queue's end [is routed again](../closed-queues.md#a-publish-that-meets-an-end), to the queues that have not had it. No spare copy is kept.

## Test

`core`: `TestARelaysEventThatAnotherSubscriberHasSavedIsNotQuarantined`.
