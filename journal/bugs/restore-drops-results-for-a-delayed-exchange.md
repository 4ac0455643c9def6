# A restore dropped the results that were bound for a delayed exchange

Status: fixed

## How it showed

An independent check of backups had workers publish to a delayed exchange in transactions. After each of nine restores that exited with 0, 30 to 80 of 60,000 jobs were there neither as a job nor as a result.

## Cause

A restored result finds its targets by name, and lookups hide a delayed exchange's own queue.

## Fix

It finds that queue through its exchange's lease. A restore also sends no result before the targets that the backup has for it exist.

## Test

`broker`: `TestARestoredResultReachesADelayedExchange`.

## Cost

None.
