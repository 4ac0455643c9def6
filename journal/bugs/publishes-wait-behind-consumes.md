# A worker that publishes stops at its prefetch until its channel's other consumers have started

Status: open

## How it showed

It is the rest of [acks that waited behind consumes](acks-wait-behind-consumes.md), and was found by reading. It needs a client that sends many consumes without waiting for their answers.

## Cause

A channel carries out its methods in order. A plain ack may pass waiting consumes, but a publish may not, and an ack never passes a publish.

## Fix

The queues' elections now run side by side, so the wait should be one election and then one entry for each consume.
A publish cannot simply pass: it may ask for a direct reply, or be meant for one of the new consumers with a TTL of zero.

A narrow form of passing was built, and lost a message. `mayPassConsumes` also let through a publish outside a transaction, to the default exchange, with no expiration,
whose key named no queue of a waiting or starting consume. The broker's `publishInTurn` did not hold it for a consume that was under way. Each column is one run on three real nodes:

| behind 500 consumes | today | with passing |
|---|---|---|
| a publish is confirmed after | 595 ms | 9 ms |
| it dies at once, into a queue with a TTL of zero that the last consume names | delivered | **dropped** |
| it follows a consume that is refused | not saved | **saved** |

So passing needs to know every route onwards, and that no consume will be refused. Next, try starting the consumers side by side with no credit, and granting that in order.

## Test

`gateway`: `TestAWorkerThatPublishesGoesOnWhileItsOtherConsumersStart`, which is expected to fail.
