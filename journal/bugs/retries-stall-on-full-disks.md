# On full disks, a retry waited for room that only it could free

Status: fixed

## How it showed

Independent checks filled three disks of 256 MiB with about 3,700 jobs. A worker that rejected each twice, through a retry queue, finished none. One that published only its first job again finished 20.

## Cause

A queue that was too large for its vhost's floor took only as much as it had freed while it waited. It could free nothing before it had taken something: the ack waited for the publish, and each queue's letters waited for the other queue.

## Fix

Such a queue [borrows](../loans.md), if it has consumers or letters that wait to leave.

The first of those scenes, in which every job is rejected twice, now gets further and [then stops](../loans.md#copying-dense-segments-was-taken-back). A loop that needs more room than the disk has [still stops](records-of-deaths-stall-a-full-disk.md), and so can one with [only a few MiB free](half-taken-parcels-stall-a-full-disk.md).

## Test

`sim`: `TestABacklogIsWorkedOffThroughRetriesAtEveryLimit`. `room`: `TestAVHostsLoansLeaveRoomForItsNextQueueAndForOtherVHosts`.

## Cost

A vhost with such a loop uses more of the room that the alarm keeps back. Only that much is in the retry queue at a time, so the loop is slow: about 110 messages of 64 kB a second on those disks.
