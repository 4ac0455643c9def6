# A job came back from the quarantine without the redelivered flag

Status: fixed

## How it showed

An independent check of workers ran `drover quarantine move-back` on 99 jobs that a worker had had. All were delivered again, unflagged.

## Cause

A move back is a new publish. But Drover, and no client, chose the quarantine, so the job may have been done.

## Fix

Under cluster version 4, whatever moves back from the quarantine is flagged. To go by the reason of its death would miss a job that was delivered and later expired. The cost is a flag on some letters that nobody has had.

## Test

`broker`: `TestAJobThatCrashesWearOutIsKeptAndCanMoveBack` and `TestAJobThatIsSetAsideDoesNotComeAgainUntilItIsMovedBack`.
