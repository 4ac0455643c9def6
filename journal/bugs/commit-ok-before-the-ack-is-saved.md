# `tx.commit-ok` came before the ack was saved, if no result had a route

Status: fixed

## How it showed

In an independent review of the design, such a commit was answered in 2 to 6 ms while two of three nodes were paused, and its job came again. It also succeeded for a job that had timed out.

## Cause

With no result to pass on, the commit sent its acks as ordinary ones. It did the same for a message that names its origin, and under cluster version 2.

## Fix

In all three cases the commit waits for the source's answer. See [the design](../commits-fail-closed.md).

## Test

`broker`: `TestOnlyTheSourcesAnswerGivesCommitOk` and `TestAResultKeepsTheOriginThatItNames`.

## Cost

Such a commit waits for one entry, where it waited for none.
