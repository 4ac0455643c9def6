# `move-back` wore out the letters that it said it had left.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A dead-letter queue had a consumer timeout and a delivery limit. `move-back` said that it had left 20 letters, and 10 were gone.

## Cause

It holds those that it leaves until its end. Each timeout counted an attempt.

## Fix

What the node holds for an HTTP request is spared from timeouts.

## Test

`interop`: `TestLettersThatAMoveBackLeavesDoNotTimeOut`, in which 1,570 of 2,000 were lost.

## Cost

None.

## Attack

By an independent tester, at `f2c8017`. Holds. In the finder's scene 8,000 were moved, 10 were left and none was lost.
