# Declares can use up the last room of a single full node, and the metadata then cannot spare another voter.

Status: fixed

The bound now also applies while a voter is full and fewer than three machines have room, and the leader refuses a new queue or exchange before it logs it: see [the ledger](../room-ledger.md). The test below passes unchanged. The rest of this entry is from when the bug was open.

## How it showed

Found by reading [the fix for full disks](declares-use-up-full-disks.md), and then shown in simulation. One voter of three had 512 KiB free while clients declared 2 MiB of exchanges. A second was then killed, and a queue could not be deleted. Without the declares it can. Nothing is lost.

Seed 81005039 of `Cramped`, at `7114999`, is probably the same bug. A node with a disk of 2 MiB restarted with 49 KiB free, while clients declared and ended queues again and again. It used its last byte, and then stayed down and warned of its disk. The other two served every queue.

## Cause

The catalog has no bound while a majority of the voters has room, so the full one gets records that it has no room for.

## What was tried

The bound was applied while any node was full. One disk that another program had filled then refused every new queue of a cluster with 300, and one seed of three failed all the same. That is worse, and was not kept.

## What is left to try

Nothing small. The full voter needs room for the catalog before it can vote for changes of it. Bring the dead node back, or free or enlarge the full disk.

## Test

`sim`: `TestDeclaresLeaveASingleFullNodeTheRoomToVote` is expected to fail. `TestAQueueIsDeletedBesideAFullAndADeadNode` is the same without the declares, and passes.

## Cost

None.
