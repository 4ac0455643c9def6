# A durable queue that was declared as an outage ended had one copy, and lost its messages with that disk.

Status: fixed

## How it showed

Two nodes of three were down, and one returned while an application declared 1,000 queues. Up to 11 of them confirmed messages with a sole voter.

## Cause

The metadata has its majority back a moment before its record says that the node is up. The placer added down nodes to a new queue only while
the live ones stayed a majority, so with one live node it stopped at one copy.

## Fix

The placer always names as many nodes as the queue asks for, if the cluster has that many. The declare already waited until most of them had answered.
The controller also refuses a choice that is too small because the placer was made before a node joined, and chooses again.

## Test

`TestAQueueDeclaredAsAnOutageEndsHasAllItsCopies`, and `TestADeclareDoesNotWaitForOneNodeOfThree` for the ordinary case.

## Cost

A declare waits while most of the nodes that the queue needs are down, and fails if they stay down. That includes a queue of five copies on four nodes of which two are down.

## Attack

An independent check found that the fix made an import hang, on a cluster of six or more nodes, if one of its queues asked for seven copies: no choice of nodes was enough.
Such a queue is skipped again, with its reason (`TestAnImportSkipsAQueueThatAsksForTooManyCopies`). The original scene passed on real processes. No test yet shows the refusal of a choice that was made before a node joined.
