# An import whose policies were not yet confirmed did not say what it had left out

Status: fixed

## How it showed

Found by an independent tester of the fixes for policies. A queue that a policy of the file matched had its only copy on a dead node, and the file also had a shovel and a stream.
The answer was only that the change was saved, and would be in force once the cluster had converged. The operator never learned that two items were missing.

## Cause

The [503 for a change that is not yet in force](policy-answered-too-soon.md) took the place of the list.

## Fix

That answer now counts what is known to be left out, and names the first twenty. It says to repeat the import for the whole list, since an unconfirmed batch does not tell what it has skipped.

## Test

`rabbit`: `TestAnImportThatIsNotYetInForceStillSaysWhatItSkipped`, which fails without the fix.

## Cost

None.

## Attack

By an independent tester, at `858eb14`. With a queue's only copy on a dead node, the 503 named both items that were left out, and the repeat listed the same two.
