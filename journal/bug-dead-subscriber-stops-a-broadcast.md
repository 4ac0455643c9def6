# A dead subscriber's auto-delete queue stopped every publisher of its exchange.

Status: open

## How it showed

Found by an independent tester of clients. A fanout had a durable queue, and a subscriber's server-named auto-delete queue. When the subscriber's node was killed, nothing was confirmed for 61 s.
With two nodes of five dead, nothing was confirmed in 152 s.

## Cause

A non-durable queue went only when it was declared again, or when its node was given up for repair. Nobody declares such a name again, and repair is held back when many nodes are down.

## Fix

Only the wait without end is fixed. A non-durable auto-delete queue goes once its node has been down for `--repair-after`, whether or not repair is held back.

For a while it went once its node had refused connections for 10 s, and then for 20 s. That [lost queues which were promised to come back](bug-auto-delete-queue-goes-too-soon.md), and was undone.
So publishers still wait for a minute, and are nacked after 30 s of it. They lose nothing that was confirmed. An exclusive queue, a declare of the name, or a lower `--repair-after` ends the wait sooner.

What is left to try: the metadata could be told that all of a queue's consumers are on its own node, and that this node's process has ended. Such a queue would end at the node's return anyway. A refused connection shows neither.

## Test

`core`: `TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast` is expected to fail. `TestADeadSubscribersAutoDeleteQueueGoesThoughRepairIsHeldBack` guards the part that is fixed.

## Cost

While repair is held back, such a queue no longer comes back with a node that has been down for `--repair-after`. RabbitMQ deletes it at once.

## Attack

Both attacks were on the forms that have been undone.

By an independent tester, at `f2c8017`. The finder's scene with three nodes passes: one publish waits 11 s. The queue survives a pause or a silent cut of 25 s, and a kill of 4 s. There is a regression: a firewall that rejects a live node's traffic for 15 s deletes the queue, with 50 confirmed messages and a healthy consumer on another node (3 of 3). The earlier build keeps it. The scene with five nodes was not run.

By an independent tester, at `f25eda3`. On real processes one publish waited 24 s and none was nacked, with one node of three dead and with two of five. It waited 26 s when one of the two was the metadata leader (one run of each). A live node's queue survived a firewall that refused connections for 15 s, and a pause of 28 s. A new metadata leader counts the 20 s anew: when the leader was killed 15 s after the subscriber's node, the exchange stalled for 35 s and one publish was nacked (2 of 2).

The 20 s came between those two attacks. A new leader of the metadata counts them anew, so that a publish can still be nacked.
