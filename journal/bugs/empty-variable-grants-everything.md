# `DROVER_WRITE="" drover permission set` granted every right to write.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. An empty flag grants nothing, but the empty variable gave `.*`.

## Cause

An empty variable counts as unset, except in [a list of flags that open a way in](../../internal/server/cli/flags.go). The patterns of a permission were not in it.

## Fix

They are now.

## Test

`cli`: `TestAnEmptyVariableGrantsNoPermission`.

## Cost

None.

## Attack

By an independent tester, at `4edd2b7`. Holds, at `4edd2b7`. Each of the three empty variables granted nothing, an unset one still gave `.*`, and a typed flag prevailed. No other command has flags of those names. The test fails without the fix.
