# A policy command succeeded while a temporary queue on a cut-off node still took messages under the old limit

Status: fixed

## How it showed

It was noted by the author of [an earlier fix](policy-answered-too-soon.md), and then staged in simulated time. Two nodes were cut off together with the majority of a queue, and so kept their clients.
After 25 s a command that raised the limit of a temporary queue there succeeded, although that queue still had the old one.

## Cause

The answer took every node that had been down for 25 s to have let its clients go. Only one that is alone, or nearly so, does that.

## Fix

The answer waits for such a queue if the nodes that are down hold the majority of any replicated queue, or are enough to be half of those that a node polls ([controller/lag.go](../../internal/control/controller/lag.go)).

## Test

`core`: `TestAPolicyCommandWaitsForATemporaryQueueWhoseNodeIsCutOffAndStillServes` fails without the fix.

## Cost

While some queue lacks its majority, or four nodes are down, a command that concerns a temporary queue on a dead node gets a 503 that names the queue. That ends when the node is back or given up, or the queue is deleted.

## Attack

By an independent tester, at `c61ed04`. On nine real nodes, two were cut off for 30 s with the majority of a queue, and went on confirming publishes to a temporary one. The command that raised its limit got a 503 that named it, and succeeded once the cut had healed. With only that queue's node killed, it succeeded at once after 30 s (one run of each).
