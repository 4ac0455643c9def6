# Above 33 nodes, a zone's maintenance still put majorities in one zone

Status: fixed

## How it showed

An independent check of the earlier fix put a zone of 36 nodes in maintenance. All 36 new queues had a majority in one zone.

## Cause

The search among neighbours, which only large clusters have, returned before nodes in maintenance were weighed.

## Fix

Both searches end by weighing them, for new queues, repairs and drains.

## Test

`controller`: `TestARacksMaintenanceGathersNoMajorityInALargeCluster`.

## Cost

Such a copy may need a new link between nodes.
