# A client that sent methods without end escaped its consumer timeout.

Status: fixed

## How it showed

Seen by an independent tester of [the timeouts](timeout-still-counts-outage.md), and then shown in a test. A client sent `no-wait` declares faster than its node served them. Its channel counted as lagging throughout, which spares its deliveries.
They come back when it stops or disconnects. Nothing is lost. A client that only fails to read is disconnected after a minute.

## Cause

A delivery does not time out while its node is behind with what the client has sent, since an ack may be among that. This client keeps its node behind for ever.

## Fix

To look for an ack among the waiting methods is not enough, since it may be unread behind them. A time limit would bring back the false timeouts in outages, which dead-letter messages that were acked.
So the node notes how much the client can have sent when a timeout falls due, and spares the delivery only until it has served that much. See [timeouts-in-the-gateway.md](../timeouts-in-the-gateway.md).

## Test

`gateway`: `TestMethodsWithoutEndDoNotSpareAConsumerItsTimeout`.

## Cost

Such a client still times out late, by as long as its node takes to serve what both ends of its socket can buffer.
