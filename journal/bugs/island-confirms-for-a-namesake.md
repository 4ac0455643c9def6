# An exclusive queue on a node that was given up can still confirm for its durable namesake

Status: open

## How it showed

It was found by reading [the fix for short cuts](deleted-queue-confirms-for-its-successor.md), and then shown in simulation. A node is cut off together with the majority of some other queue, so it keeps its clients.
Once it has been given up or drained, a durable queue may take the name of its exclusive one. What the node's clients publish to that name is then still confirmed by the old queue.

## Cause

The metadata takes a node that has been given up to serve nobody. By reading, the name is also freed too early if the metadata's leader has started from a snapshot since the deletion, because only the voters' memory has such names.

## What is left to try

Neither of these was built. A lease on the cached record of an exclusive queue would end both cases, but would stop replies to such queues whenever the metadata is down.
To store the names, and keep them until the node is back or removed, would make every such declare wait for an operator.

## Test

`core`: `TestAnIslandConfirmsNothingForADurableNamesake` is expected to fail.
