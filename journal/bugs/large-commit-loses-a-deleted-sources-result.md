# A very large commit whose source was deleted and whose target is full loses both job and result

Status: open

## How it showed

[The fix for smaller commits](full-target-loses-a-deleted-sources-result.md) left this case, and an independent review staged it. The client is told that the commit has failed.

## Cause

A commit that is too large to be atomic stores its messages as ordinary publishes, which a length limit refuses. Its job cannot come again.

## Fix

None was attempted. It could ask its sources first, and pass the limit if one is deleted, as a smaller commit does.

## Test

`broker`: `TestNoLengthLimitRefusesALargeResultOfAJobThatCannotComeAgain`, which is expected to fail.
