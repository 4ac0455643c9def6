# While a commit waited for an outage, the consumer timeout used up the other jobs' attempts

Status: fixed

## How it showed

An independent check of AMQP 0-9-1 took the results' queue down for 25 s. A worker that needed no time for a job timed out three times, and the delivery limit dropped 9 of 20 confirmed jobs.
Our table then showed the same for a worker that waits for a confirm, and for one that gives up and hangs up.

## Cause

The timeout spared only the deliveries in the commit. Nothing recorded that Drover was keeping the client waiting.

## Fix

A long commit stops the clock of all of its channel's deliveries. Each connection also measures its other waits for Drover, and an ending that those explain charges nothing. See [one place for blame](../blame.md).

## Test

`broker`: `TestTheTimeThatACommitWaitsDoesNotCountTowardsATimeout`, and the five scenes with `while` in `TestEachWayOfEndingChargesOnlyItsCulprits`. `gateway`: `TestTheBrokerKnowsForHowLongAPublishIsHeldBack`.

## Cost

Eight bytes for each unacknowledged delivery. A confirmed publish updates two counters, and reads the clock at most twice.
