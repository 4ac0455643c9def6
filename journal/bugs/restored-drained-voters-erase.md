# Restored voters that had been drained erased what they had confirmed

Status: fixed

## How it showed

An independent check of old leads imaged three machines while they were off. Three others joined, and the first three were drained. The images were started out of reach of the others, and confirmed 60 messages.
Within a second of meeting the true cluster they erased all 60. Nothing was set aside, and health was `ok`.

## Cause

Only the false history could notice the fork, by meeting a node of which it had no record, and that took a second. If the true leader had the higher term, the restored nodes followed it first.
Its proofs that their copies had been removed were valid, but came from a branch that had never seen those messages.

## Fix

The metadata remembers each node's last 128 registered runs, and a node names its last when it asks to join. A leader that lacks that run says so before it admits the node. The node syncs a note of that,
and from then on sets aside a copy that is removed or deleted while it still votes and holds messages. The leader first commits an empty entry, since one that was deposed may only be behind.

| option | why not |
|---|---|
| Ignore a member of which the node has no record, until its own leader has judged that | A node that follows a deposed leader could then never reach the real one. And restored nodes that restart straight into the true cluster have no leader to ask. |
| Set aside on every disk that is found to be old | Every ordinary old disk would leave files behind, and a drained node must end up empty. |
| Compare only with the last registered run | It needs no new state, and is what cluster version 3 does. But it takes the node for an ordinary old disk if the true one has had more runs. |

## Test

`core`: `TestRestoredVotersThatWereDrainedKeepWhatTheyConfirmed`.

## Cost

Up to 1 kB for each cell in the metadata, under cluster version 4. An image from before the node's last 128 runs, or from before that version, is noticed only if it has had as many runs as the oldest that is remembered.

A queue that only the false history declared is still taken into the true one, with its messages. A restored node [can keep its copy of the false metadata](false-metadata-outlives-its-history.md).
