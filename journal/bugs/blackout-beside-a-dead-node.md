# After a blackout beside a dead node, its queues wait although their majority is back

Status: open

## How it showed

Independent checks of the promises meet it in every whole run. With the default flags, one node dies, and all others then lose power and return. Its queues wait for it, or for `drover proceed-without`. If it was a voter of the metadata, every queue waits.
Nothing is lost: in five runs all 18,099 stranded messages came once the wait was ended.

## Cause

Every disk is as it would be if the machines had been restored from snapshots, after the dead node had returned and confirmed messages. [No design rides out both the blackout and that return](../rebooting-beside-a-dead-node.md#what-no-design-can-do).

## What was tried

A named `--anchor-dir` ends it, unless the dead node is a voter. [Six designs were counted](../rebooting-beside-a-dead-node.md#the-count), and [two more cures were tried in the model](../blackouts-beside-a-dead-node.md).
[A second attempt](../blackouts-beside-a-dead-node.md#a-second-attempt-to-refute-the-proofs) says exactly what is proved, and what each way around it would cost.
Status and `proceed-without --dry-run` now [show the evidence on each running disk](../evidence-for-an-operator.md), so that an operator can decide quickly.

## Test

`sim`: `TestQueuesGoOnAfterABlackoutBesideADeadNode`, which is expected to fail.
