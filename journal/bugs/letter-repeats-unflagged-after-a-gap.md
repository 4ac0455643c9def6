# After a salvage, a dead letter that its target had refused came again without the flag

Status: fixed

## How it showed

An independent check of old leads had letters wait for a full `reject-publish` queue, and damaged an earlier entry of that queue on every copy. After `drover salvage` the first letter was delivered eight times, the last of them unflagged.

## Cause

Behind a lost entry, a queue cannot know which letters it had refused, so it stores them all. Only the rounds that had begun by then were flagged. The source, which had been told "full", sent the letter in a new round.

## Fix

Each receipt counts the letters of its source that were stored so, and that many more are flagged, in whatever round they come. It needs cluster version 4.

## Test

`queue`: `TestALetterThatWasRefusedAndThenStoredAfterAGapComesAgainFlagged`.

## Cost

After such a salvage, some first deliveries are flagged. The letter is still stored once for each refusal.
