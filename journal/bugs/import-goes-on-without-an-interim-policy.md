# An import let a queue whose name is not UTF-8 fall to a wrong limit

Status: fixed

## How it showed

Found by an independent tester of the import. A file narrowed such a queue's policy and gave it another, 600 ranks lower. The queue lost 200 of 300 messages.

## Cause

No pattern can spell that name, so its interim policy was refused. The import listed that and went on.

## Fix

The import checks its interim policies before it changes anything, and is refused if one cannot be set. It checks again before it changes an existing policy.

## Test

`rabbit`: `TestAnImportThatCannotSetAnInterimPolicyChangesNothing`.

## Cost

Such a file cannot be imported while that queue exists. The refusal names it, and says to set the policies by hand.

## Attack

By an independent tester, at `37202d1`. On three nodes, the finder's file was refused before any change, the refusal named the queue whose name is not UTF-8, and none of eight queues lost a message.
