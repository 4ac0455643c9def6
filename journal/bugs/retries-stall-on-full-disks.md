# On full disks, a retry waited for room that only it could free

Status: fixed

## How it showed

Independent checks filled three disks of 256 MiB with about 3,700 jobs. A worker that rejected each twice, through a retry queue, finished none. One that published only its first job again finished 20.

## Cause

A queue that was too large for its vhost's floor took only as much as it had freed while it waited. It could free nothing before it had taken something: the ack waited for the publish, and each queue's letters waited for the other queue.

## Fix

Such a queue [borrows](../loans.md), if it has consumers or letters that wait to leave.

Each round also moved the backlog from cold files into the log, where it took more room. So [spills now go on past the alarm](../loans.md#spills-on-a-full-disk), ahead of new messages.
A loop whose records need more room than the disk has [still stops](records-of-deaths-stall-a-full-disk.md).

## Test

`sim`: `TestABacklogIsWorkedOffThroughRetriesAtEveryLimit` and `TestABacklogThatFillsTheDisksGoesRoundWhateverTheSizeOfItsMessages`. `room`: `TestAVHostsLoansLeaveRoomForItsNextQueueAndForOtherVHosts`.

## Cost

A vhost with such a loop uses more of the room that the alarm keeps back. Only that much is in the retry queue at a time, so the loop is slow: 60 to 110 messages of 64 kB a second on those disks.
A full disk writes more checkpoints, and its floors shrink while spills are due.
