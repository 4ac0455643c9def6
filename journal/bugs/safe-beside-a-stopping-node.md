# `safe-to-stop` said yes beside a node that was stopping.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. One node of three took 10 s to exit after SIGTERM. Meanwhile it was called safe to stop a second, and every queue then lost its majority.

## Cause

The verdict relied on every node that was alive.

## Fix

It does not rely on one that has said that it is about to stop.

## Test

`sim`: `TestItIsNotSafeToStopANodeWhileAnotherIsStopping`. The tester's 8 questions all get a no.

## Cost

None.

## Attack

By an independent tester, at `f2c8017`. Holds. All 12 questions in the finder's scene got a no. The answer was yes again once the stopped node had come back.
