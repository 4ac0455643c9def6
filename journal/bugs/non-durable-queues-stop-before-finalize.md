# Before an upgrade was finalized, non-durable queues stopped two minutes into an outage of the metadata

Status: fixed

## How it showed

An independent check of [the lease on names](island-confirms-for-a-namesake.md) upgraded seven nodes from v0.4.0, and killed three of five voters. A non-durable queue on a sound node stopped confirming and delivering. Under v0.4.0 it goes on.

## Cause

Under version 3 every non-durable queue is temporary, so each needed the lease that was meant for exclusive ones.

## Fix

Only an exclusive queue needs it. If any other temporary queue is deleted unheard, no replicated queue gets its name until its node has heard of that, or has been removed or replaced.

That alone brought a loss back: a paused node was removed, resumed, and confirmed a message for the old queue. So these queues do need the lease once their node has stood still for 10 s since it was last renewed. A node that runs alone lets its clients go.

## Test

`core`: `TestANonDurableQueueOutlastsAnOutageOfTheMetadataBeforeFinalizing`, `TestAnUnleasedNameStaysTakenUntilItsNodeIsBackOrRemoved` and `TestARemovedNodeThatResumesConfirmsNothingForADurableNamesake`.

## Cost

All of this ends when the upgrade is finalized. Beside a dead node, the declare of a durable namesake gets 541 until an operator removes or replaces that node.
By reading, a node that is cut off with the majority of another queue keeps its clients. If it is removed all the same, or the namesake is not durable either, it can confirm messages for the old queue, as under v0.4.0. [That has its own entry.](removed-island-confirms-before-finalize.md)
