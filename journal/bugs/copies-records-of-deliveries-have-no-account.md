# Deliveries that many other nodes' consumers hold can take a node past its memory limit

Status: open

## How it showed

By reading, while [the count of deliveries](unacked-deliveries-are-undercounted.md) was mended. It has not been staged on real nodes since.
It takes a cluster in which consumers on many nodes each hold all that they may, from queues whose copies are on a few.

## Cause

Each copy keeps about 90 bytes for an unacknowledged delivery, and 70 more for its key. Only the account of the consumer's node bounds their number.

## Fix

A higher charge on that node was tried, and is enough for three nodes. No charge is enough for any number.
The leader would have to pause deliveries by an account of its own. That has not been built, since one idle consumer could then stop those of other nodes that ack in batches.
Nor would it be enough: a node that only follows, as after a restart, has the records of many leaders, each within its own account. It would have to tell them what it can spare, as it does for its disk.

## Test

`queue`: `TestACopyCountsItsRecordsOfDeliveries`, which is expected to fail. It shows the count, and not a peak.
