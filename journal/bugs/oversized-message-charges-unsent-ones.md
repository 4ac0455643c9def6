# A message over a link's size charged others that were never sent

Status: fixed

## How it showed

An independent check of AMQP 1.0 put 50 good messages before one that was too large, for a session whose window took 5. The delivery limit dropped 45 that had never been sent.

## Cause

The gateway had the large message charged by calling its tag the last one seen. That covered every earlier tag.

## Fix

The gateway names the message, and only that one is charged. The same holds for properties that do not fit a frame in AMQP 0-9-1. See [one place for blame](../blame.md).

## Test

`broker`: `TestEachWayOfEndingChargesOnlyItsCulprits`, in the scene `a message is too large for it`.

## Cost

None.
