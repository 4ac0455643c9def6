# One MQTT subscriber with QoS 0 that stopped reading blocked every publisher

Status: fixed

## How it showed

In an independent check, a subscriber stopped reading and went on pinging. Its queue took 1.0 GiB of a disk of 1,200 MB, and another client got no PUBACK in 30 s.

## Cause

A session stored all that it matched, whatever the QoS.

## Fix

[The consumer drops the oldest messages with QoS 0](../mqtt-slow-subscribers.md) once its queue has grown by 16 MiB, and counts them.

## Test

`core`: `TestASubscriberThatCannotKeepUpLosesOnlyItsOldestMessagesWithQoS0`. `TestASubscriberLosesNothingOfTheBacklogThatItFinds` guards the other side.

## Cost

A subscriber that is behind costs its queue up to two entries a second. It needs cluster version 7.
