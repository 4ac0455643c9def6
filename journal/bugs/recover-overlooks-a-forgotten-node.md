# `recover`, straight after `recover --metadata`, emptied or missed queues that a running node held.

Status: fixed

## How it showed

Found by an independent tester of [an earlier fix](all-blocked-misses-queues.md). A node had joined in entries that the recovery of the metadata lost. For the second that it took to join again,
`recover --all-blocked` missed the queues that only it knew of. With `--recreate-empty` it also made 6 to 11 queues of 17 or 18 anew, although that node had all their messages. Its copies were set aside.

## Cause

The leader waited only for the reports of nodes that had a record. And nothing checked, at the time of the order, that every node with a copy had been asked.

## Fix

All three parts are in [controller/history.go](../../internal/control/controller/history.go), and apply only after a recovery of the metadata or a waiver.

- A new leader invites the nodes that it has lately heard, and that have no record.
- In its first 5 s, a list of queues waits for every node that it hears to report.
- The recovery of a queue that has not settled since is refused while such a node has yet to report, or if a node that was not asked has reported a copy. `ReserveEra` names those that were asked.

A forgotten node from which the leader has heard nothing cannot be told from a dead one. So the [runbook](../../docs/runbooks/lost-majority.md) says to check that every running node is listed.

## Test

`core`: `TestARecoveryStraightAfterThatOfTheMetadataAsksANodeThatWasForgotten` and `TestAQueueIsNotMadeAnewOnceAForgottenNodeThatWasNotAskedIsHeard`. With no pause, the tester's two scenes now keep every message of that node, and recover 36 queues of 36.

## Cost

The format of the metadata is now 13. A running node that is not allowed to join holds up those recoveries until it is stopped. The refusal gives its address.

## Attack

By an independent tester, at `ac0a204`. Holds, at `ac0a204`. With no pause after the recovery of the metadata, the forgotten node's queues kept every message in 2 runs of 2, and one command recovered 36 queues of 36, in one run. The recovery was not held up by a removed, drained or paused node, by new nodes, or by empty nodes with the names of the dead ones, in seven runs in all. Both tests fail without the fix.
