# One slow disk kept a drain from ending

Status: fixed

## How it showed

An independent check of grey failures replaced a dead machine by two, of which one had syncs of 1.2 s. After 330 s, 6 of 12 busy queues still had two copies, and nothing was listed as blocked.
A slow node that neither left nor got a copy kept the drain from ending too. A leaver with syncs of 1.5 s took 87 s.

## Cause

A copy counted as caught up only within 1 s of its leader, and a move settled only when every member did. Placement did not look at a node's health.

## Fix

See [slow copies in a move](../slow-copies-in-a-move.md).

## Test

`sim`: `TestAHalfDeadNodeStopsNoDrain` and the other tests in `slowdrain_test.go`. `placement`: `TestASlowNodeGetsNoCopyWhileAnotherWillDo`. The promise check has P241.
