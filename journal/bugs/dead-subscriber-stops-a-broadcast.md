# A dead subscriber's auto-delete queue stopped every publisher of its exchange.

Status: fixed

## How it showed

Found by an independent tester of clients. A fanout had a durable queue, and a subscriber's server-named auto-delete queue. When the subscriber's node was killed, nothing was confirmed for 61 s.
With two nodes of five dead, nothing was confirmed in 152 s.

## Cause

A non-durable queue went only when it was declared again, or when its node was given up for repair. Nobody declares such a name again, and repair is held back when many nodes are down.

## Fix

The queue [ends with its node's lease](../subscribers-lease.md), after 10 s, as an exclusive queue does. One publish waits for 11 s, and none is nacked.

There were two earlier forms. The queue first went once its node had refused connections for 10 s, and then for 20 s. That [lost queues whose consumers were on other nodes](auto-delete-queue-goes-too-soon.md), and was undone.
It then went after `--repair-after`, whether or not repair was held back. That bound still holds for a queue whose lease is renewed.

## Test

`core`: `TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast` and `TestADeadSubscribersAutoDeleteQueueGoesThoughRepairIsHeldBack`.

## Cost

Such a queue does not outlast a failure of its node of more than 10 s. RabbitMQ deletes it at once.

## Attack

Both attacks were on the forms that have been undone.

By an independent tester, at `f2c8017`. The finder's scene with three nodes passes: one publish waits 11 s. The queue survives a pause or a silent cut of 25 s, and a kill of 4 s. There is a regression: a firewall that rejects a live node's traffic for 15 s deletes the queue, with 50 confirmed messages and a healthy consumer on another node (3 of 3). The earlier build keeps it. The scene with five nodes was not run.

By an independent tester, at `f25eda3`. On real processes one publish waited 24 s and none was nacked, with one node of three dead and with two of five. It waited 26 s when one of the two was the metadata leader (one run of each). A live node's queue survived a firewall that refused connections for 15 s, and a pause of 28 s. A new metadata leader counts the 20 s anew: when the leader was killed 15 s after the subscriber's node, the exchange stalled for 35 s and one publish was nacked (2 of 2).

The 20 s came between those two attacks. A new leader of the metadata counts them anew, so that a publish can still be nacked.
