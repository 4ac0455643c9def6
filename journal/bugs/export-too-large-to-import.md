# No node could import an export of more than 128 MiB.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. The import was refused with 413, whatever the node's memory.

## Cause

The catalog may take a quarter of the memory limit, however high that is. An import had a fixed bound as well as its share.

## Fix

The fixed bound is gone. A file may have 1/32 of the memory limit, and the refusal says to use a node with a higher one.

## Test

`admin`: `TestANodeWithEnoughMemoryImportsAFileOfAnySize`.

## Cost

The export of a catalog that is nearly full still needs one node with a higher limit than the cluster had, since an import holds the whole file in memory.

## Attack

By an independent tester, at `f25eda3`. Holds. A node with a limit of 4.5 GiB imported 135 MiB with 36,000 bindings, at a peak of 815 MiB, and then its own export of 137 MiB. The last binding routed after a kill. A file of 150 MiB was refused with the advice to raise the limit. Only one node was used.

By an independent tester, at `2855ccb`. Its test passes with the fix, and fails with a 413 once the fixed bound is put back, in one run each.
