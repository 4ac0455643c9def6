# A start waited 30 s for each log file with bad sectors, one after another.

Status: fixed

## How it showed

The simulator found it, with seed 63012272 of SickDisks. A node had not started after seven minutes, and the queues that needed it waited. Nothing was lost.

## Cause

Blocks count as bad sectors once they [have failed for 30 s](passing-read-errors.md). Each attempt to start ended at the first such file, so the next one's time began only after that.

## Fix

An attempt that must wait for one file still reads the later ones, and changes none of them. The seed passes with that change alone.

## Test

`TestAStartWaitsForAllItsUnreadableFilesAtOnce` in `internal/raft/wal`.

## Cost

Each such attempt reads the whole log.

## Attack

By an independent tester, at `858eb14`. A real node with unreadable blocks in two log files, and no catalogs, started after 36 s, and its cluster delivered all 900 messages in order. A lone node whose read errors passed after 15 s started after 17 s, with all 900.
