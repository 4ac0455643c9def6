# A roll was refused because of a warning whose cause had just ended

Status: fixed

## How it showed

`TestUpgrade/trouble` failed once in CI. Straight after the metadata was back and the cluster had converged, a roll exited with 3 for `no_metadata`.

## Cause

A node ends that warning at its next check, and the leader learns so from its next report. The roll believed its first status.

## Fix

It believes a critical health only once that has lasted 3 s, as it does a refusal to stop. The test is unchanged.

## Test

`cli`: `TestARollIsNotRefusedByAWarningThatPasses`.

## Cost

None.
