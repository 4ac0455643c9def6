# `move-back` moved letters into the queue that they were in.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. Letters died in `work`, and then in `failed`. They were moved back from `archive` to `failed`. A second `move-back` said that it had moved ten, and `work` got none.

## Cause

It took the first entry of `x-death`, which named `failed` itself.

## Fix

A letter that is moved back carries a hidden count of the deaths that have been undone, until its next death. `move-back` passes over those, and over entries that name the queue which it reads.

Two earlier forms went by `x-death` alone, and independent testers broke both. In the first a letter with three deaths went to and fro. In the second one that had been round a loop skipped its last queue.

## Test

`broker`: `TestALetterIsMovedBackThroughEachQueueThatItDiedIn` and `TestALetterThatHasBeenRoundALoopIsMovedBackToWhereItLastDied`. In the tester's scene `work` gets all ten.

## Cost

A new death clears the count, and `x-death` keeps the deaths that were undone. So a letter that is moved back twice, dies again and is moved back twice more can go to a queue in which it died later. Nothing is lost.
