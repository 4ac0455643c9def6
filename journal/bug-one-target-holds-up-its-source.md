# While one target of a delayed exchange, or of a queue's dead letters, is down, its other targets get nothing either

Status: open

## How it showed

A queue that is bound to a delayed exchange has no majority, or no room. Once a message for it is due, the exchange's other messages wait until that queue is back or deleted. None is lost.

## Cause

A queue passes on its letters in one round at a time, and a round ends only when each of its targets has given a verdict. Letters also leave in order, from a window of 1,024.

## Fix

None yet. The same outage [no longer holds up other sources](bug-letters-stalled-by-others.md).

Worked out on paper only: the round could carry its unanswered parcel along, and go on without that target. But the window begins at the oldest unfinished letter, and counts the finished ones too, so only 1,023 more would leave.
What is left to try is a line on disk for each stalled target, into which its letters move out of the window, and a round for each such line.

## Test

`sim`: `TestATargetThatIsDownHoldsUpNoOtherTargetOfADelayedExchange`, which is expected to fail.

## Cost

None.
