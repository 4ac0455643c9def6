# An exclusive queue on a node that was given up can still confirm for its durable namesake

Status: fixed

## How it showed

It was found by reading [the fix for short cuts](deleted-queue-confirms-for-its-successor.md), and then shown in simulation. A node is cut off together with the majority of some other queue, so it keeps its clients.
Once it has been given up or drained, a durable queue may take the name of its exclusive one. What the node's clients publish to that name is then still confirmed by the old queue.

## Cause

The metadata takes a node that has been given up to serve nobody. By reading, the name is also freed too early if the metadata's leader has started from a snapshot since the deletion, because only the voters' memory has such names.

## Fix

A node serves an exclusive queue only under a lease on its name. It renews that every 10 s, by asking current metadata which of its queues were deleted. Two minutes after it last asked with success, such a queue takes no more entries.
The name goes to a replicated queue once the node has heard of the deletion, or that long after it. Being given up no longer frees a name. From cluster version 4 the names are in the metadata's snapshots, until the leader frees them.
A queue that the server has named needs no lease, since no other queue can get its name. [Other temporary queues have none either](non-durable-queues-stop-before-finalize.md), and keep their names for longer.

These designs lost, by reasoning:

| design | why not |
|---|---|
| Keep the name until the node is back or removed | Every such declare would wait for an operator, and a removed node can still run. |
| Free it if the node must know that it is cut off, as revocations do | A paused node does not count its pause, and confirms what waits in its sockets when it resumes. |
| Put the lease on each gateway's cached record | A gateway that is in touch with the metadata keeps a stale record too, and reaches the old queue when that resumes. |

## Test

`core`: `TestAnIslandConfirmsNothingForADurableNamesake` and `TestTheLeaseOnAnExclusiveQueuesNameIsRenewed`. `meta`: `TestASnapshotKeepsAnUnsealedQueuesNameUntilThatIsFreed`.

## Cost

An exclusive queue that a client has named stands still from about two minutes into an outage of the metadata, and keeps its messages. The declare of a replicated namesake gets 541 for that long if the node is dead.
Each node with such queues costs the metadata an empty entry every 10 s. Before version 4, a leader that has started from a snapshot since the deletion does not know the name.
