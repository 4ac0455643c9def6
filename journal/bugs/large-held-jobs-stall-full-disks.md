# On full disks, a worker that holds many very large jobs and republishes them stands still

Status: open

## How it showed

In the simulator, jobs of 3 MB fill disks of 256 MiB. A worker with a prefetch of 50 publishes each to a retry queue and then acks it. The backlog is not worked off in ten minutes.

It shows with jobs of 2.5, 2.9, 3 and 3.1 MB in segments of 4 MiB, which such a disk has, and with 3 and 5 MB in segments of 8 MiB. With segments of 1 or 2 MiB the loop finished in three runs of three.

## Cause

It has not been traced. By reading, a message that is held stays in the log, so [no spill](../loans.md#spills-on-a-full-disk) frees the unused end of its segment. The ack that would free it waits for the publish.

## Fix

Enlarge the disks, or lower the prefetch. Copying such segments was tried, and wastes their ends again.

## Test

`sim`: `TestAWorkerThatHoldsVeryLargeJobsPublishesThemAgainOnFullDisks`, which is expected to fail.
