# An exclusive queue that its client has named stops two minutes into an outage of the metadata

Status: open

## How it showed

It is the known cost of [the lease on names](island-confirms-for-a-namesake.md), and was shown in simulated time. v0.4.0 went on. The queue keeps its messages, and goes on when the metadata is back.

## Cause

The node cannot renew its lease, so another queue may have the name by now.

## Why it stays

Take two runs. In one, most voters are dead. In the other, a firewall parts the node from them, and answers as dead voters would. The node sees the same in both, and so acts the same.
If it confirms for ever in the first, it does in the second. The metadata must then never give the name to a replicated queue, even once the node is removed, or messages for that queue are confirmed and lost.
But the metadata cannot tell that run from the node's death. So the choice is between this stall, that loss, and names that a dead machine keeps for ever.

## Test

`core`: `TestANamedExclusiveQueueOutlastsALongOutageOfTheMetadata` is expected to fail.
