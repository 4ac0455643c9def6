# A dense node on an old disk froze for seconds

Status: fixed

## How it showed

In `scenarios/old-disk-in-mid-drain.yaml` the node that had returned stood still for 7 s, and counted as down again. Its queues were then planned anew, and status had 30,000 more moves pending.

## Cause

The node had 10,000 copies in doubt, and was sent thousands of new ones. Each of those wrote the record of all doubts again. That was read from the code and the node's counts. The freeze itself was not profiled.

## Fix

A new copy's doubt goes into the short addendum, as those of seats already did. The whole record is written only if it still holds something against an erased copy of the same queue.
A disk that v0.6.0 may yet open gets no addendum, since that release would not read it.

## Test

`trust`: `TestANewCopyDoesNotWriteAllOtherDoubts` counts the writes. `TestANewCopyInheritsNothingFromOneThatWasErased` guards the exception. [The model of evidence](../test-changes/doubts-speed-for-v0.8.0.md) now keeps the addendum too.
