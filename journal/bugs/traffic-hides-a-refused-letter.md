# A delete is refused if one dead letter is turned away while others keep leaving.

Status: fixed

## How it showed

Found by an independent tester of [the fix for standstills](standstill-drops-letters.md). One letter had no route, or a full target, and 10 to 30 others a second reached a healthy one. With syncs of 20 ms the delete got 541 after 20 s, in 3 runs of 4. Nothing is lost.

## Cause

Each round that passes a letter on wipes out the refusal, and the stuck letter hides their progress from the delete.

## What was tried

In `5080a22` the refusal outlasted such rounds. An independent tester found that a delete then dropped up to 602 of 800 older letters that were still on their way. That is worse, so it was undone.

## Fix

Each target has [a cursor](../letter-cursors.md) with its own refusal. The leader says that letters are turned away only if every letter that had died a few seconds ago has left, has no route, or waits for a target
that has refused it and has taken nothing for 8 s. A delete waits for 10 s before it asks, so that covers every letter that it waits for.

## Test

`queuehost`: `TestADeleteGoesAheadIfTheOldestLetterIsTurnedAwayWhileOthersLeave`. `TestADeleteDropsNoLetterThatIsOnItsWayBehindOneThatIsTurnedAway` guards against the loss of the first attempt.

## Cost

The stuck letter still hides the others' progress. If those that had died before the delete need more than 20 s to leave, it is refused with 541, and must be repeated.
