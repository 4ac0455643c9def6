# At the edge of the disk alarm, leaders changed every second and commits starved

Status: fixed

## How it showed

An independent check had 40 transactional workers retry a backlog that filled disks of 256 MiB. After 240 s, 1,458 of 2,404 jobs were left, 22 calls had waited a minute, and the metadata had changed its leader 155 times.

## Cause

The log compacted eagerly only during the alarm, so the disk stayed where each write raised it again. A node hands over its leaders at each alarm, and was handed them again as soon as that ended.

## Fix

The log goes on compacting until three times the alarm's mark is free. A node is not handed leaders for 3 s after its alarm, unless their node is stopping.

With the first change alone, one run had 1,434 jobs left and 113 leaders. The second was not run alone. With both, one run finished in 148 s, with 11 leaders of the metadata and no failed call. The alarm itself still came about 46 times on each node.

## Test

`wal`: `TestALogThatHasRaisedTheAlarmFreesRoomWellPastIt`. `sim`: `TestADiskAtTheEdgeOfItsAlarmIsNotHandedLeadersAtEachFlip`.

## Cost

A disk that has had its alarm copies more while it stays near it. A full node keeps its leaders for up to 3 s longer if the others were full too.
