# A node that had just room for a copy raised `disk_full` while it received it, and was emptied for nothing

Status: fixed

## How it showed

`TestRoomIsMadeForALargeQueue` failed 4 of 600 seeds beyond its own 8, since more copies moved than the dry run had said. No message was lost.

## Cause

The ledger of room counted fetched blocks twice: as booked and as spent, for an instant, and as spent and as measured, until the next measurement. Either could start the alarm.
One job writes up to 12 MiB, so on a real disk it took a small one.

## Fix

A job's bytes are spent only once their bookings have ended. And what was booked during the last measurement raises no alarm.

## Test

`TestACopyThatJustFitsRaisesNoAlarmWhileItIsFilled` and `TestAWriteBesideTheLogThatIsMeasuredWhileItIsBookedRaisesNoAlarm`.

## Cost

While cold files are being written, a true alarm can start up to a second later. The log's reserve is not affected.

## Attack

By an independent tester, at `8c08065`. Only read, and no fault was seen. None was attacked on real processes.

## The second fix

Another change moved the random numbers, and the first test then failed. It had passed by the luck of its one seed: before that change it failed in 57 of 100.
The allowance for bytes that were counted twice stopped at the log's reserve, and did not cover the log's own new files. And writes that were pending counted against the free space, although spare files were ready for them.

A measurement that overlaps with writes now leaves the ledger its own figure, if some part of those writes would explain the difference. And only the new files that pending writes need can start the alarm.
The test passes 400 seeds, and now runs 30.

If another program writes at the same time, the ledger can be too hopeful by the writes that were under way, until the next measurement. The alarm can also start later by the size of the spare files, until those are replaced.

## A later attack

By an independent tester, at `c76f406`. A drain moved 191 MiB to a node that had 10 MiB, and then 2 MiB, more than that above its alarm, and no `disk_full` was seen. The earlier build raised none with 2 MiB either, so these runs do not show the fix. When another program took the whole disk in the middle of the copy, the alarm began, no node exited, and the drain ended once there was room. All 4,000 messages then came in order in each run.
