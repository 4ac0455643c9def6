# A very large or mixed commit whose source was deleted and whose target is full loses both job and result

Status: open

## How it showed

[The fix for smaller commits](full-target-loses-a-deleted-sources-result.md) left this case, and an independent review staged it. The client is told that the commit has failed.

## Cause

A commit that is too large to be atomic stores its messages as ordinary publishes, which a length limit refuses. Its job cannot come again.
A commit whose oldest delivery is from a live queue is refused too, since the deleted one may have held only a reply. If that was a job, its result is lost.

## Fix

None was attempted. A large commit could ask its sources first, and pass the limit if one is deleted, as a smaller commit does.

## Test

`broker`: `TestNoLengthLimitRefusesALargeResultOfAJobThatCannotComeAgain` and `TestNoLengthLimitRefusesTheResultOfADeletedJobBehindALiveOne`, which are expected to fail.
