# A tenant could pose as an unfinished import, and during one a missing policy seemed to be deleted

Status: fixed

## How it showed

Found by an independent tester of the import. A policymaker set a policy named `drover.import.x`, and the administrator's restore of the whole cluster was refused.
While a vhost had interim policies, deleting a policy that did not exist was answered with "the change is saved".

## Cause

Nothing kept those names for imports. The answer about interim policies took the place of the command's own error.

## Fix

The API refuses to set a policy with such a name, and still deletes one. A command that has failed gives its own error.

## Test

`rabbit`: `TestOnlyAnImportMaySetAnInterimPolicy`. `core`: `TestDeletingAMissingPolicyFailsDuringAnImportToo`.

## Cost

An interim policy cannot be edited by hand.

## Attack

By an independent tester, at `37202d1`. On three nodes, a policymaker's policy named `drover.import.x` got 400, and the restore worked. While a marker was left, `policy set` worked and deleting a missing policy gave 404. That deletion was not run under interim policies that govern a queue.
