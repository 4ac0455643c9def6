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

## Attack

By an independent tester, at `c61ed04`. On real processes, a pause of 2 s, or a cut by a firewall that drops or answers "unreachable", lost none of 300 messages in 7 runs. **But a cut of 2 s by a firewall that resets connections lost 260 of 300** (2 of 2; none without the drain), because the live node is taken for stopped.

By an independent tester, at `f25eda3`. On real processes, a cut of 2 s during a drain lost 0 of 300 messages, whether the firewall reset connections, answered "unreachable" or dropped packets, and each drain ended (one run of each). A refusal that begins just before the drain was only read: it still deletes the queues at once, as documented.

The reset was mended between those two attacks.
