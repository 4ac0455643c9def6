# A pause of 2 s deleted the non-durable queues of a node that was being drained.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A node was drained, and then paused or cut off for 2 s. All 300 messages of its non-durable queues were lost, in 3 runs of 3, and `drain` said nothing.

## Cause

A temporary queue was forfeit once its node was down and unwanted. A node is unwanted as soon as its drain begins, and down after 1.25 s of silence.

## Fix

While it is being drained, a node keeps those queues until it has been silent for 10 s, as for exclusive queues. They go at once only if it has refused connections since before the drain. At first any refusal was enough, and an independent tester lost 260 messages of 300 to a firewall that reset connections for 2 s. The full `--repair-after` would hold up every drain in which a machine dies.

## Test

`controller`: `TestADrainGivesUpTheTemporaryQueuesOfASilentNodeOnlyAfterAWhile`. `core`: `TestADrainWaitsALittleForANodeThatBeginsToRefuseConnections`. The tester's scenes lose 0 of 300 in 6 runs.

## Cost

If a node with temporary queues falls silent just before its drain, or dies during it, that ends no sooner than 11 s later.
