# Deliveries that many other nodes' consumers hold can take a node past its memory limit

Status: open

## How it showed

By reading, while [the count of deliveries](unacked-deliveries-are-undercounted.md) was mended.
It takes a cluster in which consumers on many nodes each hold all that they may, from queues whose copies are on a few.

We staged it on 32 real nodes with one cell and a limit of 256 MiB each. Two had a rack to themselves, and so a copy of every queue. The other 30 shared the third rack.
Each node had one consumer with no prefetch, of its own queue of 100,000 tiny messages, and that never acked. The two nodes passed their limit, warned of `memory_low` and blocked their publishers. No cgroup enforced the limit.

| build | deliveries held | peak of the two nodes | of the others |
|---|---|---|---|
| today's, in two runs | 3.2 and 3.1 million | **369 and 356 MiB** | 108 MiB |
| the same, with consumers that ack | none | 202 MiB | 96 MiB |
| leaders pause by their node's count | 3.2 million | 369 MiB | 104 MiB |
| the charge is 30 bytes for each node of the cluster | 1.0 million | 213 MiB | 92 MiB |

## Cause

Each copy keeps about 90 bytes for an unacknowledged delivery, and 70 more for its key. Only the account of the consumer's node bounds their number.

## What was tried

**Leaders pause by their node's count.** `reviewCongestion` in `queuehost` held every session while its node had over 262,144 records, and not only one that was behind. That changed nothing.
The two nodes only followed nearly all of those queues, and the nodes that led them had one or two queues each. A follower would have to tell its leaders what it can spare, as it does for its disk.
One idle consumer could then stop those of other nodes. That has not been built.

**The charge grows with the cluster.** At 30 bytes for each node, all records together fit a quarter of one node's limit. We built it as a constant, `UnsettledBytes` of 960, and it kept the limit.
But each node's consumers could hold 30,000 deliveries in place of 99,000. That would hit every cluster of over eight nodes, although most spread their copies and are in no danger. A consumer that acks in larger batches would stop for good. We did not keep it.

## A stall when such a consumer leaves

In an independent check on three nodes, a consumer with no prefetch took three million deliveries and disconnected. Other queues then waited 3.0 s, and 3.3 s on v0.6.0. On a crowded machine it was 7.7 s.
The cause has not been traced, and no test here shows it.

## Test

`queue`: `TestACopyCountsItsRecordsOfDeliveries`, which is expected to fail. It shows the count, and not a peak.
