# A new death forgets which deaths were undone, so `move-back` can go forward.

Status: open

## How it showed

Found by an independent tester of [the last fix to `move-back`](bug-move-back-into-the-same-queue.md). In a chain of five queues, a letter was rejected to the last, moved back twice, rejected once more, and moved back twice.
It should have been in the second queue, and was in the fourth. Nothing is lost.

## Cause

A death clears the hidden count of undone deaths, but their entries stay in `x-death`.

## What was tried

Nothing yet. Three forms of this code were each broken by a tester, and there was no time to have a fourth attacked.

## What is left to try

Keep the names of the queues whose deaths are undone, and not their count. A death then takes out only its own queue's name.

## Test

`broker`: `TestALetterThatDiesAfterTwoMovesBackStillGoesHome` is expected to fail.

## Cost

None.
