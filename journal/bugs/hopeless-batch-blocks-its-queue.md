# A batch that can never fit its target comes again for ever

Status: open

## How it showed

It is what remains of [a commit that could never succeed](wide-commit-never-succeeds.md). Nothing is charged if the commit settles several jobs, or if its messages exceed a target's limit only together. So no delivery limit removes the job. Nothing is lost.

## Cause

Drover does not know which job of a batch made a message. And messages that exceed a limit together do fit while the target has consumers with credit.

## What was considered

To charge the whole batch would drop good jobs for another's fault. To charge for the sum would drop every job while the target's consumers are away. Neither was built.

## Test

`broker`: `TestACommitWhoseResultsFitOnlyOneByOneChargesItsJob`, which is expected to fail.
