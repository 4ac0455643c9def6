# A node that gained cells while it ran planned its memory twice

Status: fixed

## How it showed

In an independent review, a node with 1 GiB gained two cells. Four old and four new connections then held 120 MiB of the account for incoming messages, whose limit is 64 MiB.

## Cause

A cell sized its accounts once, at its start. The first had started alone and taken the whole plan, and the new cells divided the whole plan again.

## Fix

The node keeps one count of the cells that share its memory, and each resizes its accounts when that changes. The first cell counts for as long as it has clients or queues.

To shrink only the first cell would have left one and a half plans with three cells, and two with two. To close its connections would have made growth something that clients notice.

## What the first cell keeps

Until it restarts, it keeps its log's cache and its allowance of read buffers. We judge that to be no bug, by reading, since neither grows and both are small.
The cache has at most 96 MiB, unless messages may exceed 16 MiB, and then every cell's has the same size anyway. The buffers take at most 1/64 of the limit.
A node gains several cells for queues only with 2 GiB for each. At 4 GiB the two are 160 MiB, or 4% of the limit, and with more memory they are a smaller part. The memory alarm counts both.

It also keeps its bounds for one connection and for connections that linger. Those only divide the account for incoming messages, which has shrunk.

## Test

`node`: `TestAFirstCellThatKeepsItsClientsSharesTheMemoryWithItsNewSiblings`.

## Cost

While the first cell is in use, every cell's share is smaller, and so is the largest transaction.
