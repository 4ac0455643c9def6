# `migrate` used up delivery attempts, and the source dropped a backlog

Status: fixed

## How it showed

An independent check of the operator's runbooks lost 80 of 80 messages under a delivery limit of 1. One had a UUID property, at which RabbitMQ 4.2 ends the connection.
Another check killed the mover, and lost 50 of 50 worn messages from each broker. Three kills also put some 500 messages of a queue with delayed retry out of order.

## Cause

The source counted each delivery to the mover as an attempt. The mover's budget held for one run only, and not through a kill.

## Fix

Drover counts none, and from any other source the mover takes nothing under a limit. [The decision](../migrate-does-no-harm.md) has the options. An error names the message at which a queue fails.

## Test

`interop`: `TestMovingFromDroverCostsNoAttemptAndStartsNoPause`, `TestRabbitMQ4QueueWithADeliveryLimitIsNotWornOut`, `TestAQueueWhoseLimitCountsTheMoverIsMovedOnlyWithConsent` and `TestTheMessageThatTheTargetRefusesIsNamed`.

## Cost

A move from RabbitMQ 4 needs its limit lifted first. Each turn of a quorum queue there costs one more request.
