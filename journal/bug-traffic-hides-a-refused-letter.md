# A delete is refused if one dead letter is turned away while others keep leaving.

Status: open

## How it showed

Found by an independent tester of [the fix for standstills](bug-standstill-drops-letters.md). One letter had no route, or a full target, and 10 to 30 others a second reached a healthy one. With syncs of 20 ms the delete got 541 after 20 s, in 3 runs of 4. Nothing is lost.

## Cause

Each round that passes a letter on wipes out the refusal, and the stuck letter hides their progress from the delete.

## What was tried

In `5080a22` the refusal outlasted such rounds. An independent tester found that a delete then dropped up to 602 of 800 older letters that were still on their way. That is worse, so it was undone.

## What is left to try

Count the refusal only in a round that had caught up with the letters. Until then, stop the queue's publishers, or give that letter a route, and delete again.

## Test

`queuehost`: `TestADeleteGoesAheadIfTheOldestLetterIsTurnedAwayWhileOthersLeave` is expected to fail.

## Cost

None.
