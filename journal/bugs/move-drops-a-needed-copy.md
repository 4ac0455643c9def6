# A move dropped a live copy just after another copy had died, so that a second failure stopped the queue.

Status: fixed

## How it showed

In seed 4 of `TestALearnerIsNotPromotedOnItsLastWords`, a voter that was to stay died just before the leaver and its successor became reserves. The move went on, erased the leaver, and left two live copies of three.

## Cause

No replacement begins while a voter that stays is down, but one that had begun was always finished.

## Fix

While such a voter is down, the leaver is promoted again. The successor stays a learner, and can replace the dead voter at once.

## Test

`TestALearnerIsNotPromotedOnItsLastWords`, in `test/sim`, unchanged, and `TestALeaverIsKeptIfAVoterThatStaysDiesInMidMove`.

## Cost

Such a move waits until that voter is back or is replaced, as one that had not begun does.

## Attack

An independent check found that the first test had come to pass without the fix, since its seeds take another course now. It added the second, which fails without it.
