# An old disk founded a queue again while that queue was moving back to it

Status: fixed

## How it showed

Found by the simulator, in seed 5 of `TestUpgradeFromThird` at `36acf413`. A non-durable queue with one copy had moved off its first node, and was to move back. Its present node was down for a moment.
The first node's disk was put back to before the declare. It made an empty copy, which led in a new era, although the queue's messages were on a sound disk. An exclusive queue takes the same path.

## Cause

An initial member founds its copy if the record wants one there, unless its log says that it has erased one. An old disk has forgotten that. A durable queue's copy then waits for the other holders, but a temporary queue's waits for nobody.

## Fix

A sole initial member founds nothing while it is the target of a move, if an earlier move has settled.

The metadata may not have heard that the first move ended. That case [has its own fix](old-disk-forgets-an-unreported-move.md).

## Test

`sim`: `TestAnOldDiskDoesNotFoundAQueueThatIsMovingBackToIt`.

## Cost

None.
