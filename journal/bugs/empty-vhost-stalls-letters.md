# On full disks, a second vhost made chains of delay queues stall for good, even if it was empty

Status: fixed

## How it showed

Found by an independent tester of the [loans of room](one-vhost-fills-the-disks.md), which had caused it. Six work queues had filled disks of 400 MiB. Their rejected messages went through a delay queue each to one consumed queue.
That queue was empty, and yet nothing more arrived. With one vhost, all did. No message was lost.

## Cause

With several vhosts, letters had to borrow their room. The first hop of each chain could take all that was lent, and the last hop, which alone repays, then got no loan.

## Fix

Only publishes borrow ([queuehost/admit.go](../../internal/queue/queuehost/admit.go)). A letter for a queue that holds under 1 MiB passes the alarm, however many vhosts there are, as it did before the loans.
Exempting only queues that have a consumer would not do, since a chain with two delays would still stall.

## Test

`sim`: `TestAnEmptyVHostStallsNoChainOfDelaysOnFullDisks`, which fails without the fix. On real nodes, all the letters of the six chains now arrive.

## Cost

One vhost's letters can again take the room that the others borrow, so [that bug](one-vhost-fills-the-disks.md) is open again in part.

## Attack

By an independent tester, at `ae7e48a`. On real nodes with full disks and a second, empty vhost, six chains of delay queues kept moving in both of two runs. The one that was followed to its end emptied every queue, and delivered 11,674 letters without a repeat.
