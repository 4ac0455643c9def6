# A very large commit, or one with several sources, is not atomic

Status: open

## How it showed

The project's own audit lists it. An independent check of clients' histories killed a source before such a commit, and then the worker's node. The results were stored, and their jobs came again.

## Cause

One command of one queue makes a commit atomic. A commit that does not fit one stores its messages first, and the acks for further queues follow the first.

## What was tried

Both kinds now ask every source just before they store anything, and have no effect if one is silent or has taken a job back. That ends the check's two scenes, and any in which the fault came first. It costs such commits one round trip.
The whole cure was not built. A source would have to hold messages that are in no line, through snapshots, backups and salvages. Further sources would have to keep a job back until the first had answered for the commit. Both need new state in every copy.

## Test

`broker`: `TestACommitHasNoEffectWhileAnyOfItsSourcesIsDown`. `TestACommitWithTwoSourcesIsAtomic` and `TestAVeryLargeCommitIsAtomic` are expected to fail.

## What is left

A fault during the commit itself can repeat jobs, flagged. A client that is still there gets `partial tx completion`.
