# The log advised commands that can lose data, for a wait that ended by itself

Status: fixed

## How it showed

A dense node came back on an old disk during a drain. Its log advised `drover recover` and `drover proceed-without`. The wait ended by itself once the metadata had told it which copies had moved.

## Cause

A node advised both after any wait of a second. It cannot know whether a copy whose peers have erased theirs has moved, or has been forgotten.

## Fix

See [evidence for an operator](../evidence-for-an-operator.md#when-to-advise).

## Test

`core`: `TestAnOldDiskWhoseCopiesHaveMovedIsNotAdvisedToRiskLoss` and `TestStatusAdvisesARiskOnlyOnceNothingMoves`. `health`: `TestProgress`.
