# A repeated `drover init` founded a second cluster, and the messages that it confirmed were stranded.

Status: fixed

## How it showed

The first node got a new disk while its peers were out of reach, and its provisioning ran `init` again. That exited with 0, the node never joined, and 100 of 100 messages
that it confirmed were not delivered. Three `init`s at once could also split a new cluster.

## Cause

One second without word of a cluster was taken for proof that there was none.

## Fix

Every address in `--join` must answer that it knows of no cluster. With that answer a node pledges, for 4 s, to support no other founder, and the founder counts on it for 2 s.
Of two that meet, the one with the higher ID gives way. After 20 s, `init` refuses and names the silent addresses.

A node whose `--join` names only itself has nobody to ask. It founds a cluster unless a member reaches it within its first second. Nothing on an empty disk can tell it more.

## Test

In `internal/server/core`: `TestInitFoundsNothingWhileASeedIsSilent` and `TestInitAtSeveralNodesAtOnceFoundsOneCluster`.

## Cost

There is a new kind of message between nodes. `init` needs every node in that node's `--join` to be running.

## Attack

An independent check reran the scenes on real processes, and ran `init` six seconds before the other nodes in `--join` were started. Those held. The case of a node that names only itself [was mended later](init-with-only-itself-to-ask.md).
