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
