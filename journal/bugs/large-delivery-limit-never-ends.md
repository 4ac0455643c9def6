# A delivery limit of 65,535 or more was never reached

Status: fixed

## How it showed

An independent check of limits under stress had a message delivered 67,535 times under a limit of 65,535.

## Cause

A message's count of attempts had 16 bits, and stopped at their maximum.

## Fix

It has 32, as AMQP 1.0's count does. To refuse large limits would break applications that declare one to mean none. Until an upgrade to cluster version 4 is finalized, the old rule holds.

## Test

`queue`: `TestALargeDeliveryLimitIsReached`.

## Cost

None. The two bytes fill padding beside the message's ordinal.
