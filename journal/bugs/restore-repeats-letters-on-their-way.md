# A restore gave targets letters and results that they had had

Status: fixed

## How it showed

An independent check of backups saw up to 16 delayed messages and a transaction's result come twice. The seeded comparison of restores then found such repeats in 14 of 94 seeds, with the first half of the fix in place.

## Cause

A source keeps a letter until every target has it, and a restore sent it to all of them again. A source could also pass letters on after its own capture and before its target's.

## Fix

A restore reads the source's plan and the targets' receipts, and sends each letter only to those that lack it. A backup makes another pass if a target has a parcel that its source's capture does not know.

## Test

`deadletter`: `TestProgressSaysWhoHasHadEachLetter`. `broker`: `TestARestoredLetterGoesOnlyToTheTargetsThatLackedIt`. `backup`: `TestALetterThatReachesItsTargetBetweenTheirCapturesCostsAnotherPass`. `test/runbooks`: `TestARestoredClusterDeliversWhatTheFirstDoes`.

## Cost

Each dead letter's headers are searched for one more name. A backup of v0.4.0 still repeats them, flagged, since its targets may be the older captures.
