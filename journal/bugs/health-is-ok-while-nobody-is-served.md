# Health was `ok` while an upgraded cluster admitted nobody, and status counted the metadata as a queue

Status: fixed

## How it showed

An independent check of the tools started a cluster of v0.5.0 with the new release, but for one drained machine. No node admitted a client, and health was `ok`. Another saw "6" of five queues short of a copy.

## Cause

Only a line under "Not converged" knew of an outdated version. Three of the tracker's counts include the metadata's own group, and were printed as queues.

## Fix

`no_node_open` goes by the same test as a node's door, and names the nodes. The metadata has lines of its own. Neither costs anything.

## Tests

`core`: `TestAnOutdatedClusterFinalizesItselfOnceEveryNodeIsUpgraded` and `TestStatusDoesNotCountTheMetadataAsAQueue`.
