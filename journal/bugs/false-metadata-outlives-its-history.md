# A node that leaves a second history can keep its copy of that history's metadata

Status: open

## How it showed

In 1 of 24 seeds of the test for [restored voters](restored-drained-voters-erase.md), a drained node followed the true leader and set its queue aside, but kept its copy of the false metadata. No message is at risk, but the node is never empty.

## Cause

Both histories had issued the same replica ID, to different nodes. A copy is erased only on proof that its ID was removed, and in the true history that ID is a member.

## What was tried

Nothing was built. Taking "that ID is on another node" as proof would end it, but a false leader could then make a true voter erase its copy on the same ground. The copy should be set aside instead.

## Test

`controller`: `TestACopyOfTheMetadataWithAnotherNodesReplicaIDIsErased`, which is expected to fail.
