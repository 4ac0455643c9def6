# Before an upgrade is finalized, a node that is removed while it runs cut off can confirm for a deleted non-durable queue

Status: fixed

## How it showed

It was found by reading [an earlier fix](non-durable-queues-stop-before-finalize.md), and shown in simulated time. A node is cut off with another queue's majority, so it keeps its clients. An operator gives that queue up, and drains and removes the node.
A durable queue takes the name of the node's non-durable one. The old queue still confirms what the node's clients publish to that name.

## Cause

Under version 3 such a queue has one copy, and no lease on its name, so that it outlasts an outage of the metadata.

## What was tried

The queue now needs the lease while most of the metadata's voters are silent. It goes on without one if they answer, or refuse connections. That mends every cut that drops packets.
The price is that, before finalizing, non-durable queues stand still from two minutes after most voters' machines have fallen silent. They keep their messages.

## What is left

A firewall that rejects looks like voters that were stopped. To need the lease then too was built first, and [stopped these queues in every long outage](non-durable-queues-stop-before-finalize.md). A node that still runs v0.4.0 has no lease at all.

A snapshot of version 3 cannot hold the names that are not yet free, since both releases must write the same bytes. So a leader that has started from one frees a name at once, up to two minutes early.
That is why `hadNoLease` is not restored: a snapshot has only names that were noted under version 4, and all of those had a lease.

None of this can happen to a queue once the upgrade is carried out.

## How it ended

No node [serves clients under version 3](../serving-one-old-version.md) any more, so no such queue takes a message. `core`: `TestAnOutdatedClusterFinalizesItselfOnceEveryNodeIsUpgraded`.
