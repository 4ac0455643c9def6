# In a cluster of three, one full disk can refuse all new queues, and an import's refused items are still logged

Status: open

## How it showed

The [design of the ledger](../room-ledger.md) accepted both. While one of three disks is full, declares get 541 once the catalog [has grown by](old-catalog-counts-against-a-full-disk.md) an eighth of what that disk has free, or its snapshot would take half, although a majority has room. Nothing is lost.

## Cause

Every voter stores the whole catalog. Without the bound, the full one [loses the room to vote](declares-use-up-one-full-disk.md), and one more failure stops the metadata.
An import is refused item by item as it is applied, so the leader cannot [refuse it beforehand](refused-bindings-fill-a-full-disk.md).

## What was tried

The old bound was multiplied while a majority has room.

| factor | the 32 declares of this bug's test | a delete after a second node has died |
|---|---|---|
| 2, 4 or 8 | some are refused | passes |
| 16 | some are refused | hangs in one seed of three |

So the full voter loses the room to vote before the refusals end.

## What is left to try

Neither of these was built. Each voter could keep room for the catalog in a file that it has allocated in advance. The leader could take the items that would be refused out of an import before it proposes that.

Room that is allocated in advance only moves the bound. Once the catalog has outgrown all that the full voter has, that voter cannot acknowledge the log. So at some size the cluster must either refuse, or stop bearing one more failure,
which `TestDeclaresLeaveASingleFullNodeTheRoomToVote` forbids. That does not show that an eighth is the best bound.

## Test

`sim`: `TestOneFullDiskOfThreeRefusesNoQueue` is expected to fail.
