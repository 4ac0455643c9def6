# Bindings can make a small transaction too large to be atomic

Status: open

## How it showed

An independent review of the design read it in v0.4.0. If such a commit fails, some results stay although the job comes again. The error says so, but a client cannot know beforehand.

## Cause

Each result carries the name of each of its queues, and all must fit one entry of the source.

## What is fixed

Such a commit now asks all its queues to expect their messages before it stores any. So a target that is full, down or deleted fails it without effect, at the cost of a second command for each message and queue.
It then asks its source, at the cost of one entry. So a source that is down, or has taken a job back, fails it without effect too.
Only a fault that begins while the messages are being stored still leaves results of a job that comes again.

## What was considered

To refuse the commit was built, and [stopped workers that v0.4.0 had served](wide-commit-never-succeeds.md). The names cannot be left out, since restores, salvages and the order of results go by them.
One table of queues for a whole commit would cure it. That changes the stored form of a result, and was not built.
Each result is also freed, paged out and backed up by itself, so the table would need an owner that outlives all of them. To spread a commit over several entries needs results that a fence can take back.

## Test

`broker`: `TestAWideCommitIsAtomic`, which is expected to fail, `TestAWideCommitThatATargetRefusesHasNoEffect` and `TestAWideCommitWhoseSourceIsOutOrHasTakenItsJobBackHasNoEffect`.
