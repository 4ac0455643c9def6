# A client that sends methods without end escapes its consumer timeout.

Status: open

## How it showed

Seen by an independent tester of [the timeouts](bug-timeout-still-counts-outage.md), and then shown in a test. A client sent `no-wait` declares faster than its node served them. Its channel counted as lagging throughout, which spares its deliveries.
They come back when it stops or disconnects. Nothing is lost. A client that only fails to read is disconnected after a minute.

## Cause

A delivery does not time out while its node is behind with what the client has sent, since an ack may be among that. This client keeps its node behind for ever.

## What is left to try

No fix has been built. To look for an ack among the waiting methods is not enough, since it may be unread behind them. A time limit would bring back the false timeouts in outages, which dead-letter messages that were acked.
The node could note how much the client had sent when a timeout fell due, and spare the delivery only until it has served that much. Until then, close such a connection.

## Test

`gateway`: `TestMethodsWithoutEndDoNotSpareAConsumerItsTimeout` is expected to fail.

## Cost

None.
