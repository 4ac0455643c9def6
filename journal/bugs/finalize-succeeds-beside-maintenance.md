# Beside a node in maintenance, `upgrade finalize` succeeded although non-durable queues lacked their copies

Status: fixed

## How it showed

An independent check of upgrades left one of three nodes in maintenance. The command exited with 0, every non-durable queue had two copies, and one death stopped them.

## Cause

`carried_out` asked whether each queue had carried out its placement. The planner puts no copy on a node that is in maintenance or full, so the placement itself was short.

## Fix

It also counts each queue's voters. One that is to have several copies needs three, or one for each machine of a smaller cluster. The command no longer takes a whole cluster as proof, and names maintenance when it times out.

## Test

`core`: `TestAnUpgradeIsNotCarriedOutWhileACopyWaitsForANodeInMaintenance`. `TestAnUpgradeIsCarriedOutOnFewerThanThreeNodes` shows that small clusters do not wait. `cli`: `TestFinalizeIsNotDoneUntilEveryQueueHasItsCopies`.

## Cost

The command also waits for a durable queue that has too few voters, or whose voters are not known.
