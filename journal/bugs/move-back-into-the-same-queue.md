# `move-back` moved letters into the queue that they were in.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. Letters died in `work`, and then in `failed`. They were moved back from `archive` to `failed`. A second `move-back` said that it had moved ten, and `work` got none.

## Cause

It took the first entry of `x-death`, which named `failed` itself.

## Fix

A letter that is moved back carries a hidden [list](move-back-after-a-new-death.md) of the deaths that have been undone. `move-back` passes over those, and over entries that name the queue which it reads.

Two earlier forms went by `x-death` alone, and independent testers broke both. In the first a letter with three deaths went to and fro. In the second one that had been round a loop skipped its last queue.

## Test

`broker`: `TestALetterIsMovedBackThroughEachQueueThatItDiedIn` and `TestALetterThatHasBeenRoundALoopIsMovedBackToWhereItLastDied`. In the tester's scene `work` gets all ten.

## Cost

A letter that has been moved back has one more hidden header.

## Attack

By an independent tester, at `f2c8017`. Holds for letters that died in two queues. After three, the third move takes them forward again and says that it has moved them back, or leaves them if the exchanges differ (5 of 5).

By an independent tester, at `f25eda3`. On real processes, letters with two or three deaths went back through each queue in turn (6 of 6). **But the new rule is a regression for a retry loop.** Letters that had died in `intake`, `work`, `retry` and `work` again were moved from `retry` to `intake`, or were left if the exchanges differed (4 of 4). The earlier build gave them to `work`. A loop with no earlier death is right.

By an independent tester, at `37202d1`. On three real nodes the earlier tester's six paths, with and without loops, ended in the right queue, and no hidden header reached a client. In 25 random paths with 146 moves back, two letters went forward: each had been moved back twice, had died again, and was moved back twice more. Nothing was lost. That still shows at 122191c, where the entry names it as a cost.

All but the last of those faults are mended. That has [its own entry](move-back-after-a-new-death.md).
