# Beside a dead node, one more power cut can stop queues whose majority runs

Status: open

## How it showed

An independent check found it. Of three nodes one is dead, and another loses power and returns. Every queue waits for the dead one, or for `drover proceed-without`. Nothing is lost.
[The guarantees](../../docs/internals/promises.md#when-copies-wait) list the like cases in larger clusters, and that of a witness which dies before the dead voter returns.

## Cause

The rebooted disk cannot be told from an old one, and only the dead node could say what it has forgotten. [No rule is both safe and quick there](../../docs/internals/rejoin.md#the-wait-that-cannot-be-avoided).

## What was tried

Witnesses end it for an orderly reboot. Shrinking the metadata [began a second history](shrunken-metadata-forks.md). In the model, [a suspension in a named anchor](../blackouts-beside-a-dead-node.md) ends it for three nodes. That is not built, and would not help under the default flags.
[A second attempt](../blackouts-beside-a-dead-node.md#a-second-attempt-to-refute-the-proofs) says exactly what is proved, and what each way around it would cost.

## Test

`sim`: `TestQueuesGoOnAfterAPowerCutBesideADeadNode`, which is expected to fail.
