# `drover roll` never gets going while clients make and drop reply queues

Status: fixed

## How it showed

An independent check of the core rolled three healthy nodes whose clients made about 300 short-lived queues a second. The roll gave up after its five minutes with "the cluster has not converged". v0.4.0 has it too.

## Cause

Each of the roll's waits needed one status that said converged. A queue that was declared a moment ago is not settled, and one that was just deleted has spare copies.

## Fix

If the status waits for nothing but unsettled queues and spare copies, the roll lists the unsettled queues at each poll. The wait is over once each queue of its first list has been missing from a later one.
So every queue has been settled, or gone, at some moment since all else was in order. A list with a queue that is moving, degraded or blocked starts the wait again, and so does any other obstacle.
Whether a node may stop is decided as before, by the verdict that grants its lease. The metadata is in no list, so beside new queues only that verdict speaks for it.

The option that lost was to leave new queues out of the status. That would not help the roll from v0.4.0, whose nodes give the status, and "converged" would no longer mean that a declared queue has its copies.
So the status and `drover_cluster_converged` still say no while queues come and go. To ignore unsettled queues altogether would have let the roll go on during a move or an election.

## Test

`cli`: `TestARollWaitsForEveryQueueButNotForAMomentWithoutNewOnes`. On real processes, the new command rolled three nodes from v0.4.0 beside such clients in 21 to 22 s.
