# One MQTT subscriber with QoS 0 that stopped reading blocked every publisher

Status: fixed

## How it showed

In an independent check, a subscriber stopped reading and went on pinging. Its queue took 1.0 GiB of a disk of 1,200 MB, and another client got no PUBACK in 30 s.

## Cause

A session stored all that it matched, whatever the QoS.

## Fix

[The consumer drops the oldest messages with QoS 0](../mqtt-slow-subscribers.md) once its queue has grown by 16 MiB, and counts them.
An independent check found five faults in the first fix.

- A subscriber that had caught up heard 0 of 100 later messages. The bytes to shed included those that the client held, so a rest stayed. Shedding now ends when the client has caught up, or reads on while its queue is empty.
- After a pause of its node, the queue grew without a bound again. A fenced consumer waits for its client to answer a ping, which one that reads nothing never does. Shedding now lifts that wait, which is safe since the consumer is exclusive.
- Six stalled devices with QoS 1 took all of a node's memory for deliveries, and an AMQP worker got 0 of 20 jobs. Each could hold 16 MiB, and nothing bounded the sum. Beyond a quarter of that memory, each now spares 256 KiB.
- Sixty stalled subscribers shed nothing, since their full windows had used up that memory. A delivery that comes while shedding is now taken without waiting for it.
- A device on a slow link lost 1,811 of the 3,000 messages that it had found in a full vhost, because it looked stalled for half a second. A full vhost now takes only what has come since.

## Test

`core`: `TestASubscriberThatCannotKeepUpLosesOnlyItsOldestMessagesWithQoS0`. `TestASubscriberLosesNothingOfTheBacklogThatItFinds` guards the other side. `TestASubscriberThatHasCaughtUpLosesNothingMore` and `TestAStalledSubscriberStaysBoundedAfterItsNodeHasPaused` cover the first two faults, and the tests that begin with `TestShedding` the next two.

## Cost

A subscriber that is behind costs its queue up to two entries a second. It needs cluster version 7.
