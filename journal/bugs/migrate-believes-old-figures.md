# On the way back, `migrate` could call Drover empty by figures from before its last count.

Status: fixed

## How it showed

An independent tester of the migration found it by reading. It was not seen in a run.

## Cause

The mover waited 2 s for Drover's figures, which show the messages that clients hold. In a cluster of more than 2,000 queues they may be 5 s old.

## Fix

It waits 6 s.

## Test

`internal/server/migrate`: `TestDroversFiguresAreBelievedOnlyOnceTheyFollowTheLastCount`, in simulated time.

## Cost

The last run from a Drover takes 4 s longer.

## Attack

By an independent tester, at `ae7e48a`. Only read. A last run from a Drover ended normally, but no cluster of more than 2,000 queues was tried.
