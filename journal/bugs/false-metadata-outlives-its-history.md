# A node that leaves a second history can keep its copy of that history's metadata

Status: fixed

## How it showed

In 1 of 24 seeds of the test for [restored voters](restored-drained-voters-erase.md), a drained node followed the true leader and set its queue aside, but kept its copy of the false metadata. No message is at risk, but the node is never empty.

## Cause

Both histories had issued the same replica ID, to different nodes. A copy is erased only on proof that its ID was removed, and in the true history that ID is a member.

## Fix

The metadata's leader tells a node if a group has its replica's ID on another node. The node sets that copy aside, and never merely erases it, since a false leader could say the same to a true voter.

That was not enough: one seed of 24 still failed, with an ID that the true history had yet to issue. So a node that has left another history also sets aside a copy of the metadata from before then, if the leader's own configuration lacks it.

## Test

`controller`: `TestACopyOfTheMetadataWithAnotherNodesReplicaIDIsErased`. `core`: `TestRestoredVotersThatWereDrainedKeepWhatTheyConfirmed` now requires that no copy is left.

## Cost

One more directory is set aside.
