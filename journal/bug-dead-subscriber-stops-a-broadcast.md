# A dead subscriber's auto-delete queue stopped every publisher of its exchange.

Status: fixed

## How it showed

Found by an independent tester of clients. A fanout had a durable queue, and a subscriber's server-named auto-delete queue. When the subscriber's node was killed, nothing was confirmed for 61 s.
With two nodes of five dead, nothing was confirmed in 152 s.

## Cause

A non-durable queue went only when it was declared again, or when its node was given up for repair. Nobody declares such a name again, and repair is held back when many nodes are down.

## Fix

A non-durable auto-delete queue goes once its node has refused connections for 20 s, or has been silent for `--repair-after`, whether or not repair is held back.
Silence still gets the longer time, since a paused node returns with its queues and their consumers.

## Test

`core`: `TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast`. In the tester's scene with three nodes, one publish waits, for under 30 s, and none is nacked.

At first the time was 10 s. An independent tester then lost a live node's queue to a firewall that refused connections for 15 s. That scene now keeps its 50 messages.

## Cost

Such a queue no longer comes back with a node that crashed, or that a firewall made to refuse connections, more than 20 s before. RabbitMQ deletes it at once.
