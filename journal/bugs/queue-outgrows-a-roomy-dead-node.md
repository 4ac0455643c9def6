# During a drain, a queue could outgrow a dead node whose disk had been roomy

Status: fixed

## How it showed

It was found by reading, and shown in simulated time. A node that was to keep its copy died with 10.7 MiB free, a third of its disk. The queue then took 12 MiB, which that copy could not have fetched.

## Cause

[Earmarks](../earmarks.md) took a node without a report for one that is down. But the roster keeps a dead node's last report, so that held only under a new leader of the metadata.
For the same reason, a dead target did not count as one that keeps its earmarks for a minute.

## Fix

Both rules ask whether the node is down. To forget the report would have lost what status shows of a dead node.

## Test

`sim`: `TestAQueueThatIsBeingDrainedDoesNotOutgrowADeadNodeThatWasRoomy`.

## Cost

While a drain needs a dead node, the queues that have a copy there grow only by a share of its last room, as the design always said.
