# A node that stalled now and then, or whose reads hung, kept its leaders

Status: fixed

## How it showed

In an independent check of half-dead machines, one disk stalled for 1.5 s in every 5.5 s. The other nodes' clients had a p99 of 1.3 s for good, and health was `ok`.
A process that was stopped for 0.5 s at a time did the same. When a leader's reads hung, its consumer got 0 of 4,000 messages in 60 s.

## Cause

A disk was slow only after 10 s of slow syncs in a row. Nothing judged reads, or a loop that stood still.

## Fix

[One verdict on health](../one-verdict-on-health.md) counts the time that each part has lost in the last minute.

## Test

`core`: `TestAHalfDeadNodeIsNamedAndIsNotFeltByOtherNodesClients`, `TestABacklogIsDeliveredAlthoughItsLeadersReadsHang` and `TestASickNodeGetsItsLeadersBackSlowlyAndMoreSlowlyAfterARelapse`. `sim`: `TestHalfDeadMachines`.

## Cost

One stall of 0.3 s that the peers do not share moves a node's busy leaders away for 30 s.
