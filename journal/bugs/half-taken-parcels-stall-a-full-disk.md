# With a few MiB free, a retry loop stopped although its messages would have fitted

Status: fixed

## How it showed

The test of [the loans](../loans.md) was given a second round of rejects. With 2 MiB free on each disk, 768 messages of 8 KiB then stopped. None is lost.

## Cause

The two queues held 1,017 letters between them, so 249 were stored twice, and those took all that was free.
By reading, a source frees a parcel's letters only after its target's final verdict, and a target that runs out of room in the middle gives none. Each queue then keeps letters that the other has taken, and waits for the other.

It takes a disk with less free than one parcel for each queue of the loop: a very small one, or one that another program has filled.

## Fix

A source that hears that there is no room, and whose target may have part of the parcel, sends it an `EndRound`. That carries no message, so it is never held.
The target refuses the rest of the round, as a full queue does, and says how many letters it has. The source frees those, and its next parcel is smaller.

To free the confirmed letters without ending the round was weighed. A resend starts at the first letter, since the target may have lost entries, so it needs them all.

## Test

`sim`: `TestABacklogGoesTwiceRoundARetryLoopWithTwoMebibytesFree`. `queuehost`: `TestLettersArriveOnceAndInOrderWhenRoundsEndForLackOfRoom`, with changes of leader, late letters and lost answers.

## Cost

One small entry for each such parcel. It needs cluster version 4.
