# Bindings can make a small transaction too large to be atomic

Status: open

## How it showed

An independent review of the design read it in v0.4.0. If such a commit fails, some results stay although the job comes again. The error says so, but a client cannot know beforehand.

## Cause

Each result carries the name of each of its queues, and all must fit one entry of the source.

## What was considered

To refuse the commit was built, and [stopped workers that v0.4.0 had served](wide-commit-never-succeeds.md). The names cannot be left out, since restores, salvages and the order of results go by them.
One table of queues for a whole commit would cure it. That changes the stored form of a result, and was not built.

## Test

`broker`: `TestAWideCommitIsAtomic`, which is expected to fail.
