# After a power cut, a queue of one copy waited for a node that had long been removed.

Status: fixed

## How it showed

The queue had been moved off a node, which was drained, stopped and removed. It then waited for that node until an operator gave it up.

## Cause

A sole voter in doubt waited for nodes that had left its group.

## Fix

This had been mended already, by the rules in [rejoin.md](../../docs/internals/rejoin.md#asking). Only the test is new.

## Test

`TestAQueueOfOneCopyDoesNotWaitForANodeThatWasRetired`, in `internal/server/core`.

## Cost

None.

## Attack

An independent check reran the scene on real processes, and the queue served.
