# A transaction that can never fit its target comes again for ever

Status: open

## How it showed

It is what remains of [a commit that could never succeed](wide-commit-never-succeeds.md). A commit that lacks room charges nothing. So no delivery limit removes the job. Nothing is lost.

## Cause

Drover does not know which job of a batch made a message. And messages that exceed a limit together do fit while the target has consumers with credit.

## What was considered

To charge the whole batch would drop good jobs for another's fault. To charge for the sum would drop every job while the target's consumers are away. Neither was built.
To charge a single job whose message alone exceeds a limit was built, and [lost jobs](small-limit-drops-a-workers-jobs.md).

## Why no rule can charge it safely

Whether a commit will ever fit depends on the future: a consumer may come, or an operator may lift the limit. Take any time at which the job is removed. In another run, the same until then, the consumer comes a second later, and a good job is lost.
To quarantine the job would lose nothing, but a target that is only full for a while would then send good jobs there, out of order. That was not built.
To let the batch exceed the limit would end the stall, but break the promise that a commit which does not fit is refused.

## Test

`broker`: `TestACommitWhoseResultsFitOnlyOneByOneChargesItsJob`, which is expected to fail.
