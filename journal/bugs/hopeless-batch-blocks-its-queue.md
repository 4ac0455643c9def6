# A transaction that can never fit its target comes again for ever

Status: open

## How it showed

It is what remains of [a commit that could never succeed](wide-commit-never-succeeds.md). A commit that lacks room charges nothing. So no delivery limit removes the job. Nothing is lost.

## Cause

Drover does not know which job of a batch made a message. And messages that exceed a limit together do fit while the target has consumers with credit.

## What was considered

To charge the whole batch would drop good jobs for another's fault. To charge for the sum would drop every job while the target's consumers are away. Neither was built.
To charge a single job whose message alone exceeds a limit was built, and [lost jobs](small-limit-drops-a-workers-jobs.md).

## Test

`broker`: `TestACommitWhoseResultsFitOnlyOneByOneChargesItsJob`, which is expected to fail.
