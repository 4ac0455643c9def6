# A drain waited for queues that had long settled

Status: fixed

## How it showed

In a simulated drain with a restart, status counted 78 queues as not settled for 5 s after their leader had nothing left to do.

## Cause

A steward remembers what it found when it last looked at a group, and asks for a report when that changes. The report itself is made up to 40 ms later.
If a member failed in between, and was back within the second for which a shelf's move is not reported, the steward saw no change. The metadata kept the bad news until it asked all leaders again,
which it does after 5 to 10 s, and at most every 100 s among a million queues.

## Fix

A report that differs from what the steward remembers is followed by another.

## Test

`core`: `TestAReportOfAPassingStateIsFollowedByAnother`. It fails without the fix, in some of its seeds.
