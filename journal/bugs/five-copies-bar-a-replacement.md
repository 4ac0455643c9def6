# One queue that asked for five copies barred the replacement of a dead machine

Status: fixed

## How it showed

Two independent checks met it. On three nodes, a client declared a queue with `x-quorum-initial-group-size: 5`, and got three copies. A node died and another joined, but the dead one could be
neither drained nor removed: "add 2 more first". On five nodes of which two were lost, the same refusal stopped the last step of a recovery, so eight other queues kept a single copy.

## Cause

The check compared the nodes that stay with the copies that queues ask for. Behind it was a second bar: the planner never shrank a queue, so an accepted drain would have waited for ever.

## Fix

My first idea was to compare with the copies that a queue has. But the queue takes a fourth as soon as the new machine joins, and after the recovery its record still names five.

So the check now asks what the drain takes away. If fewer than five nodes work before it, a queue of five bears one failure at most, and three nodes are enough for that.
A drain of dead nodes for each of which a new one has joined is never refused. The planner drops a drained machine's copy if the queue has more members than the cluster has machines.

The check is part of applying the entry, so it waits for cluster version 4.

## Test

`sim`: `TestAQueueThatAsksForFiveCopiesBarsOnlyADrainThatCostsItOne`.

## Cost

A dead node of five can now be drained without a replacement. Its queues of five then have four copies, and status raises `copies_fewer`.
