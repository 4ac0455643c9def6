# Of two nodes that stopped together, one gave up queues whose moves only waited behind the other's

Status: fixed

## How it showed

Found by an independent tester of [an earlier fix](stop-leaves-a-queue-that-cannot-move.md#attack). Two of five nodes, each with three non-durable queues of about 30 MB, were stopped together while moves were limited to 1 MiB/s.
One left after 20 s with all its queues, shortly before their turn. Their publishers waited, and were nacked after 30 s. Nothing was lost. Larger queues on a slow network showed it with the default settings.

## Cause

A node fetches one copy after another, the smallest first. A stopping node sees only its own queues, and leaves when none has gained for 20 s. It could not tell a move that waits from one that is stuck.

## Fix

A copy that has room, and only one other node to fetch from, may make one request out of turn if no such copy has asked that node for 5 s (`Service.overdue` in `internal/raft/fill`). So one queue of each stopping node keeps gaining.

The rule that ends a stop is unchanged: only a count that is lower than ever before puts the end off. So a stop still always ends.
Reporting the bytes that rank ahead would not have done, since that sum rises when a smaller copy arrives.

## Test

`core`: `TestAStopWaitsForAMoveThatIsBehindAnotherNodes` fails without the fix.

## Cost

The copy whose turn it is yields one request, normally of 512 KiB, every 5 s for each node that waits so.
A stop can still give up a waiting move if its target is too slow to serve that request within 20 s, as under a `drover moves limit` of about 100 KiB/s or less.
The request also goes ahead only of copies of the same urgency. A move that waits behind more urgent repairs was not tested.

## Attack

By an independent tester, at `ae7e48a`. On five real nodes with moves limited to 1 MiB/s, the finder's two nodes stopped together in 29 s and 55 s, left no queue behind, and every count was right. So it was with two nodes of equal load, and with a stop beside the drain of a live node and of a dead one. The speed of moves was not compared with the older build.
