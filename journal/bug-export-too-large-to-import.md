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
