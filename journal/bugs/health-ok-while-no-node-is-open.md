# Health was `ok` while every node was in maintenance, and no client could connect.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools, who put all nodes in maintenance. Status said `ok` and `Converged`, with no warning.

## Cause

Maintenance is asked for, so it raised nothing, however many nodes were in it.

## Fix

The metadata's leader raises `no_node_open`, which is critical, and has an alert.

## Test

`core`: `TestStatusSaysThatNoNodeTakesClients`.

## Cost

None.

## Attack

By an independent tester, at `4edd2b7`. Holds, at `4edd2b7`. Health was critical with all three nodes in maintenance, and with two in maintenance and the third killed. It was `ok` again when that node was back. The warning did not show with one node open, in a restart of all, or in a rolling restart. The test fails without the fix.
