# An import that did not fit, into a cluster without a vhost, ended the nodes at every start.

Status: fixed

## How it showed

Found by an independent tester, minutes after the change that caused it. `/` had been deleted before a restore, and the file's policies exceeded the catalog's bound. Two nodes of three divided by zero as they applied the entry, and again at each restart.

## Cause

The new check of an import's room ran before the file's vhosts were made, and a vhost's equal share was the bound divided by their number.

## Fix

That number counts as at least one.

## Test

`meta`: `TestAnImportThatDoesNotFitIsRefusedByAClusterWithoutAVHost`.

## Cost

None.

## Attack

By an independent tester, at `2855ccb`. Holds, at `2855ccb`. Three nodes without a vhost refused three files of 20,000 policies, whose vhost was in the file, absent from it, or not named. Small files whose items named no vhost or an empty one had each item reported. A file of 22,000 users and an ordinary file were imported. No node ended, and all restarted without a vhost. The test fails without the fix, by the division by zero.
