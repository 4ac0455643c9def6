# While one target of a delayed exchange, or of a queue's dead letters, is down, its other targets get nothing either

Status: fixed

## How it showed

A queue that is bound to a delayed exchange has no majority, or no room. Once a message for it is due, the exchange's other messages wait until that queue is back or deleted. None is lost.

## Cause

A queue passes on its letters in one round at a time, and a round ends only when each of its targets has given a verdict. Letters also leave in order, from a window of 1,024.

## Fix

[Each target has a cursor](../letter-cursors.md), which is the last option below. The same outage [no longer holds up other sources](letters-stalled-by-others.md).

One fix was made and undone. It gave each stalled target a line of its own on disk, a *siding*, and that ended the stall. But it [lost and reordered letters](sidings-lose-letters.md)
when such a target was replaced, which is worse than a wait. A repair ended the losses, but not the disorder.

**No fix keeps both the letters and their order.** Say that letter 1 is for a queue that is down, and letter 2 for a sound one. A fix must deliver letter 2 while letter 1 waits.
The operator may then delete the first queue, and bind the sound one in its place. Letter 1 must now be dropped, or arrive after letter 2. Nothing tells the source beforehand whether that will happen.
The [documents](../../docs/compatibility.md#dead-letters) accepted that disorder for 1,023 letters behind a full target. They now accept it for any number, and such letters are flagged.

| option | why not |
|---|---|
| Carry the unanswered parcel along in the next rounds | The window begins at the oldest unfinished letter, so only 1,023 more would leave. |
| A line for each stalled target | It was tried, and undone. |
| A holding queue for each target | It has the same faults, and needs the metadata just when nodes are failing. |
| One line, with a position for each target | Chosen. It keeps one record of each letter, and a change of bindings could send every position back to the oldest. But the line must then be read in many places at once, and letters that have left keep their room on disk. |

## Test

`sim`: `TestATargetThatIsDownHoldsUpNoOtherTargetOfADelayedExchange` and `TestLetterStorms`. `queuehost`: the tests in `cursors_test.go` and `replaced_test.go`.

## Cost

Letters that have left keep their room in the source while an older one waits. Until an upgrade is finalized, targets still wait for each other.
