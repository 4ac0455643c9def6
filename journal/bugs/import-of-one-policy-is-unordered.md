# An import of one policy could limit a queue before the queue that takes its letters had its safeguard

Status: fixed

## How it showed

Found by a developer who reviewed the cost of [an earlier fix](import-uncovers-a-queue.md#cost). It was shown in the order of the commands, and not on real nodes.

## Cause

A file's only policy was set in one step. Its queues take it up in any order, so one could shed letters into another that was full and did not yet have its dead-letter exchange.

## Fix

If that policy governs several queues, it is set without its limits first, as those of a larger file are.

## Test

`rabbit`: `TestALonePolicyGivesItsQueuesTheirSafeguardBeforeItsLimit`.

## Cost

Such a policy is without its limits for a moment, or until a stopped import is repeated. `policy set` still takes one step.

## Attack

By an independent tester, at `37202d1`. On three nodes, a lone policy limited five queues and gave a dead-letter exchange to the full queue that takes their letters. Nothing was lost in 8 runs, but nothing was lost before the fix either, so the bug is still not shown on real nodes. The cost did show: with some queues down, a lone policy that raised a limit was left without any, and the old file was refused until the import had been repeated.
