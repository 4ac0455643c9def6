# Loans: how a backlog takes its own retries on a full disk

## The problem

A retry is saved before its job is freed. On a full disk a large queue had no room for that, and [its worker stopped](bugs/retries-stall-on-full-disks.md). Any cure must still keep one vhost from taking the room of the others.

## Options

| option | result |
|---|---|
| Let every letter with one target pass | Not built. A source keeps its letters behind one that waits, so such a loop grows until the disk has no room for a delete. |
| Size a queue without its outgoing letters | Not built. It has the same hole, and does nothing for a job that is published again. |
| Let a queue pass its peak by a little | Not built. The peak follows the queue, so the little would add up without end. |
| A loan above a fixed size, counted for the whole vhost | Chosen. |

The first loans took at most a third of the free space for one queue, and half for a vhost. That passed in the simulator, and we took it for enough.
On real disks of 256 MiB the loop stopped after about 4,000 rejects. The records of deaths had added 1.8 MB, which only acks repay, and the log had taken all but 1.8 MB of the disk for its own files.
So a letter for a queue whose consumers have nothing ready gets the larger share that small queues with consumers had already.

## What it does not do

A loan is the leader's, and is not stored. A new leader lends again, from what is then free.

No loan makes room. If the records of a backlog's deaths need more than the disk has free, its letters wait until the disk is enlarged.
That is an open bug [for disks](bugs/records-of-deaths-stall-a-full-disk.md) and [for a vhost's limit](bugs/retries-stall-a-full-vhost.md).

## Copying dense segments was taken back

With loans alone, a real loop stops after about 4,800 rejects, with under 500 KB free. A full disk takes no spills, so each round moves the backlog from dense cold files into the log.
It leaves a little waste in every segment of the log, and that adds up to all that is free. `6375a40c` had a log with under half of its reserve copy those segments too.
That loop of 3,664 jobs then finished. But `TestAQueueWhoseLettersFindNoRoomCanBeDeleted` failed with it, and passes without: a delete on full disks did not end.
We did not trace why. The likely cause is that those copies use up the spare files. A delete is the operator's remedy, so that is the worse bug, and the loop can again run out of room.
