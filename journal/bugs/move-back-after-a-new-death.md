# A new death forgot which deaths were undone, so `move-back` could go forward.

Status: fixed

## How it showed

Found by an independent tester of [the last fix to `move-back`](move-back-into-the-same-queue.md). In a chain of five queues, a letter was rejected to the last, moved back twice, rejected once more, and moved back twice.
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

## Attack

By an independent tester, at `2855ccb`. Holds in chains, at `2855ccb`. On three nodes, all 45 random paths of 20 rejections and moves back ended in the right queue with the right routing key, five of them with names of 255 bytes. The earlier build went wrong in 9. Five forged values of the hidden header did no harm, and no client saw it. In loops, two of six paths now end otherwise than a full history would have it, which the earlier build got right: one letter stays where it is, and one skips a round. That is the stated limit of going round a loop once. With headers within about 600 bytes of the limit, a second move back fails in both builds. The test fails without the fix.
