# A new death forgot which deaths were undone, so `move-back` could go forward.

Status: fixed

## How it showed

Found by an independent tester of [the last fix to `move-back`](bug-move-back-into-the-same-queue.md). In a chain of five queues, a letter was rejected to the last, moved back twice, rejected once more, and moved back twice.
It should have been in the second queue, and was in the fourth. Nothing was lost.

## Cause

A death cleared the hidden count of undone deaths, but their entries stayed in `x-death`.

## Fix

The hidden header names the entries that are undone, by queue and reason. A death takes out only its own name.
`x-death` has one entry for all of a letter's deaths in one queue for one reason, so a letter goes back round a loop once, however often it went round.

## Test

`broker`: `TestALetterThatDiesAfterTwoMovesBackStillGoesHome`.

## Cost

The hidden header is longer, and outlasts a death.
