# Every deleted queue left something in its nodes' memory and logs, so temporary queues made them grow for ever.

Status: fixed

## How it showed

Three nodes were put through 82,000 short-lived queues: exclusive, auto-delete, expiring and deleted ones, some with an exchange of their own. Each node's tombstones then took 3 to 6 MB more of its heap.
With the fix, the same run left none in a heap profile. No limit was ever reached, and nothing was refused. The growth would have ended with the node's memory or disk.

Nothing else grew without a bound:

| | |
|---|---|
| the metadata | It keeps one span of IDs for each of its leaders, and one number for each deleted queue that an operator had recovered. |
| a node's cache of records | It grew by 3 MB, and ends at 131,072 records. |
| a queue's receipts for dead letters | They end at 16,384 sources. |
| a queue's sessions | One stays for each *disk* whose node has used the queue: 232 bytes in memory, and about 30 in a checkpoint. Clients and restarts add none. |

Sessions are kept as they were. To forget one would need proof that its node will never send again, and a removed node can be admitted again.
At one new disk a week, they cost a node with 750 copies at most 9 MB a year.

## Cause

A tombstone keeps a late message from making an erased copy again. A leader that was cut off may call at any later time, so none could be dropped.

## Fix

None is forgotten now either. When a node's tombstones have doubled, it asks the metadata for the spans of IDs around them in which every queue has been deleted.
It then replaces those in one span by a single tombstone for all the groups between them. That has the highest of their replica IDs, and never covers a copy that the node holds.
So a merge erases nothing, and whatever was barred stays barred. What is left follows the number of living queues.

| rejected | why |
|---|---|
| Dropping a tombstone after some time, or once the metadata says "deleted" | A leader that missed the deletion could make a second copy, and confirm messages with it. |
| A tombstone for all replica IDs of a span | If the metadata later lost the deletion, the queue could never again have a copy on that node. |

## Test

`core`: `TestDeletedQueuesLeaveNothingThatGrows`, `TestAMergedTombstoneStillKeepsADeletedQueueFromReturning` and `TestAQueueWhoseDeletionWasLostCanMoveToANodeThatMergedIt`.
`wal`: `TestMergedTombstonesTakeNoRoomAndStillHideTheirStreams` and `TestAMergeNeitherRevivesNorErasesAStream`.

## Cost

The log has a new value, and the metadata a new request, which a node makes at most once for every 256 tombstones.
If the metadata loses a deletion, a move of that queue may have to try a few replica IDs before one is above the merged tombstone.

## Attack

By an independent tester, at `8c08065`. 16,086 queues were declared and deleted between living ones, through 15 rounds of drains and undrains, each with a fault. No ghost, stuck move or loss showed. I did not measure the memory.
