# `DROVER_WRITE="" drover permission set` granted every right to write.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. An empty flag grants nothing, but the empty variable gave `.*`.

## Cause

An empty variable counts as unset, except in [a list of flags that open a way in](../internal/server/cli/flags.go). The patterns of a permission were not in it.

## Fix

They are now.

## Test

`cli`: `TestAnEmptyVariableGrantsNoPermission`.

## Cost

None.
