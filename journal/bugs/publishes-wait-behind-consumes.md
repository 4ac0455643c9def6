# A worker that publishes stops at its prefetch until its channel's other consumers have started

Status: open

## How it showed

It is the rest of [acks that waited behind consumes](acks-wait-behind-consumes.md), and was found by reading. It needs a client that sends many consumes without waiting for their answers.

## Cause

A channel carries out its methods in order. A plain ack may pass waiting consumes, but a publish may not, and an ack never passes a publish.

## Fix

The queues' elections now run side by side, so the wait should be one election and then one entry for each consume.
A publish cannot simply pass: it may ask for a direct reply, or be meant for one of the new consumers with a TTL of zero.

## Test

`gateway`: `TestAWorkerThatPublishesGoesOnWhileItsOtherConsumersStart`, which is expected to fail.
