# A repeated message loses its flag when it is dead-lettered twice

Status: fixed

## How it showed

An independent check of the operator's tools restored a chain of two delay queues, of which the second had been empty. All 50 acked messages came again unflagged.

## Cause

Only a queue that had itself been restored or recovered passed flags on to its letters. The same held for letters that a fault had repeated.

## Fix

From cluster version 4, so does every queue that has taken a flagged letter.

The next check noted that `move-back` does not keep the flag. We left that: the operator publishes anew a message that, as a rule, has been delivered before.

## Test

`queue`: `TestAQueueThatTakesAFlaggedLetterPassesItsFlagsOn`.

## Cost

Such a queue then also passes on the flag of a message that was only requeued.
