# A cluster of one that was rebooted with new nodes in its `--join` waited for them for ever.

Status: fixed

## How it showed

The first node was shut down, and started together with four new ones. It waited for their answers, and they could not join until it had stopped waiting.

## Cause

Only a node of the cluster could answer for an address in `--join`, since an empty disk there may be a member that has lost its own.

## Fix

Nodes that have never joined now say so. The founder goes on if two or more do, and no other address is silent. To be wrong, its own disk would have to be old and two others lost,
which is a majority of five voters. With only one such node it still waits, and says which command ends the wait.

## Test

`TestARebootedFounderGoesOnOnceTwoNewcomersHaveAnswered` and `TestOneEmptyDiskAtASeedDoesNotEndTheFoundersWait`, in `internal/server/core`.

## Cost

One message between nodes has a new field.
