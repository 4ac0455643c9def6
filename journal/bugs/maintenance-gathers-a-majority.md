# During a zone's maintenance, queues got their majority in one of the others

Status: fixed

## How it showed

An independent check of drains put one zone of three into maintenance, and left its nodes running. All 12 queues that were then declared had two copies in one zone, and 6 stopped when a second zone was killed.
It also once saw a drain put 32 majorities in one rack without `--allow-shared-racks`, after the other node of the leaver's rack had been stopped for maintenance.

## Cause

A node in maintenance took a copy only if no other node could. So a shared zone came first.

## Fix

Every choice of a node, for a new queue, a repair or a drain, now prefers a running node in maintenance to a zone or a rack with half of the copies.
If that node is stopped, a live copy that is being drained waits for it, as it would for room. Status lists its queue as blocked, with a remedy that names maintenance.

## Test

`controller`: `TestQueuesThatAreDeclaredDuringARacksMaintenanceAreSpreadOut` and `TestADrainPutsNoMajorityInOneRackForANodesMaintenance`.

## Cost

Such a queue is one copy short while that node is stopped, as the older queues are.
