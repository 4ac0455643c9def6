# After a restore of disks, a backup kept the lost history's messages

Status: fixed

## How it showed

An independent check of backups put all disks back from copies, and published messages that differed from the lost ones only in their first bytes. The next backup was complete and verified, and restored the 20 lost ones.

## Cause

Only the newest reused chunk of each run was compared.

## Fix

That is enough only while the same process leads in the same term. Otherwise the leader reads every reused chunk, and sends its checksum.

## Test

`backup`: `TestNothingIsReusedOfAnotherHistoryWhoseEndIsAlike`.

## Cost

After a change of leader, the next backup has that node read the queue's whole backlog once, at the scheduler's pace. It sends and stores none of it.
