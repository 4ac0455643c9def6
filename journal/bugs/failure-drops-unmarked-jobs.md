# A consumer's failure dropped the jobs of its auto-delete queue that lacked a mark

Status: fixed

## How it showed

An independent check of applications sent 20 mandatory jobs through a delayed exchange, and broke their consumer's connection. All 20 were gone. Jobs that were not mandatory were dropped on every way, which the manual admitted.

## Cause

The queue kept only marked messages. The publisher marked mandatory ones, and the courier of delayed messages and dead letters did not.

## Fix

One function, `form.StakeOf`, now judges every route. Under cluster version 7 the queue keeps all that is not marked as a subscriber's copy of a broadcast: see [the design](../a-message-needs-a-reason-to-go.md).

## Test

`broker`: `TestAConsumersFailureDropsOnlyItsCopyOfABroadcast`.

## Cost

The replies that a crashed requester leaves in an auto-delete queue go to the quarantine. A broadcast takes up to 4 more bytes in the log.
