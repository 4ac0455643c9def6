# A global prefetch let the rest of a key's run pass its start

Status: fixed

## How it showed

An independent check of AMQP 0-9-1's features together had two consumers under a global prefetch, and `x-group-prefetch`. The worker was sent message 1 of a key, gave it back, and then got 2, 1, 3, 4, 5.

## Cause

The channel held the rest of the run for want of room, and sent it into the room that the nack had made.

## Fix

The leader marks each delivery that continues a run. A channel that has sent a run's start, and has no room for the rest, gives that back at once.
To do so only at the nack would leave a race, since an ack for the other consumer can make room while the nack is on its way.

## Test

`broker`: `TestAGlobalPrefetchKeepsAKeysOrderWhenItsRunIsGivenBack`.

## Cost

The rest of such a run is delivered one message at a time.
