# A peek just after a leader's death waited for 10 s, and failed.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools, in 8 peeks of 8. A get of the same queue was answered at once.

## Cause

It waited longer for the dead node than it went on trying for a new leader.

## Fix

It stops waiting once that node is down.

## Test

`interop`: `TestAPeekGoesOnToTheSuccessorOfADeadLeader`. The tester's peek is answered in 0.8 s.

## Cost

None.

## Attack

By an independent tester, at `f2c8017`. Holds. A peek was answered 0.7 s after a kill, and six were answered within 1.5 s while a node was paused.
