# One full disk of three refused every new queue at once, for a catalog that it already had

Status: fixed

## How it showed

Three real nodes on disks of 256 MiB had 4,800 queues. Another program filled one disk. The very next declare got 541, so no client could make a reply queue. Nothing was lost.

## Cause

The bound asked for room to hold the whole catalog four times more, although the disk had its entries, its snapshot and its copies already.

## Fix

While a majority of the voters has room, only the catalog's growth since the bound began needs that much. The whole needs room for one more snapshot, at its packed size.
Every voter derives the earlier size from the log, so a new leader gives no second allowance. One that has started from a later snapshot does not know it, and uses the old bound.

In the same scene 1,211 queues were now declared and deleted in a minute, and 926 more stayed before one was refused. A second node was then killed, and a backlog could still be deleted.
[That there is a bound at all is still open.](one-full-disk-refuses-new-queues.md)

## Test

`sim`: `TestQueuesComeAndGoBesideAFullDiskThatHasTheCatalog`.

## Cost

None. It is the leader's own decision, and so needs no new version. There is no bound while the full node is down, so its restart begins the count of growth again.
