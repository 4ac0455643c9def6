# Fewer copies of a body, and a heap that follows the memory limit

**Problem.** At `4debcfc` a saturated message of 1 KiB cost 22 to 39 µs of CPU on three nodes, against a floor of about 7 µs for its sockets, TLS, checksums and writes.
Copying and clearing took 39% of the loop with one queue, and 62% with bodies of 100 KiB. A body was copied up to 14 times on the loops. With 10,000 uneven queues
the collector took 43% of all CPU, because a busy heap was capped at 400 MiB. Five prototypes had together given 1.2 to 1.85 times the rate, and each had a flaw.

## What was done

**Bodies reach the transport by reference.** A message for a peer was copied into the sender's scratch buffer, then into the mesh's frame, and then into the transport's batch, all on the loop.
Now data of 512 bytes or more travels beside those buffers as a `wire.Splice`, and the link's writer gathers it into TLS records. The bytes on the wire are the same.

A splice keeps alive the whole buffer that it lies in, which may be a chunk of the log's cache of 16 MiB. A link's queue counts only the splice's own bytes, so a paused peer could have kept gigabytes alive.

| way to bound that | verdict |
|---|---|
| charge the queue for the whole buffer | A slice does not tell which buffer it lies in, so every caller would have to. |
| copy whatever has waited 20 ms | It needs a timer, and a lock on the batches that are being written. |
| have the writer join each frame before it writes | It does not cover the frames that wait in the queue. |
| **copy when the socket refuses bytes** | Chosen. The writer tries each write without waiting. If it must wait, it first copies all that the link has borrowed, and senders copy until it takes the queue again. A link that is not connected never borrows. |

So a stalled link costs what it did before, plus the one buffer that its writer is in the middle of. Splices of 1 MiB or more are never copied, as before.
The prototype gave the simulator the old path. Now `peer.Network` has only the new one, and `memnet` panics if a splice's data changes before its frame arrives.

**Buffers that are about to be filled are not cleared** (`wire.Uncleared`): the log's chunks, received batches, entries, messages to the node itself, and a client's message.
All but received batches grow only by `append`, so old memory cannot get inside their length. The log used to extend its chunk over a header that it filled in later, and now appends zeros.
A received batch is handed on only after all of it has been read. A header alone may now allocate 768 KiB and not 64, so that a full frame is read into one buffer.

**The log** takes the rest of its segment as one chunk once batches reach 256 KiB, so that few open batches have to move. The prototype did so for a single large record too, which let a moved backlog share a chunk
with recent entries, and `TestAMovedBacklogDoesNotLingerInTheCache` rightly failed. The log also sums a batch in the same pass as its records, and its cache is 1/32 of the memory limit, from 32 to 96 MiB.

**A busy heap** may reach an eighth of the memory limit, from 400 MiB to 2 GiB. A node with a limit of 3 GiB or less is as before, and so is one that allocates little.
The first version stopped there, and that was a mistake. With bodies of 100 KiB it doubled a node's memory and made p99 worse, probably by page faults, and it saved nothing, since a heap
without pointers is cheap to collect. So beyond 400 MiB the heap now gets only 16 bytes of garbage for each byte that a collection must scan.

## What each change gains

Three nodes and the lab shared three cores of an overloaded machine, with the data in memory, so the rates mean nothing and the CPU is noisy.
The figures are messages for each second of the brokers' CPU, one for each run. Each row adds to the one above.

| | 12 queues, 100 KiB | 1,000 queues, 1 KiB | most memory of a node, at 100 KiB |
|---|---|---|---|
| before | 491, 451, 502 | 19,500, 17,200, 19,700 | 545 MiB |
| no clearing in the log, entries and received batches | 508, 473 | 18,300, 18,200 | 519 MiB |
| splices | 576, 537 | 19,900 | 582 MiB |
| the log's chunks, cache and sums; all entries of an append spliced; no clearing of messages | 709 | 18,500 | 497 MiB |
| the larger heap | 618 | 20,600 | 1,259 MiB |
| huge pages, which were not kept | 459 | 21,400 | 910 MiB |

Then `4debcfc` and all of this ran in turn on the same three cores, with `gomaxprocs: 2` and 4 s of steady load. The comparison also includes the other changes since that commit.
Every message was checked. The first three runs of `4debcfc` alternated with the heap's first version, and the last two with its final one.

| | `4debcfc` | with the heap's first version | as it is |
|---|---|---|---|
| 100 KiB: messages for a second of CPU | 456, 490, 460; 476, 437 | 543, 399, 630 | 597, 591, 607 |
| 100 KiB: a second | 628, 1,160, 1,103; 1,152, 1,073 | 1,298, 911, 1,476 | 1,414, 1,414, 1,422 |
| 100 KiB: confirm p99, ms | 549, 369, 305; 356, 354 | 541, 770, 311 | 242, 257, 270 |
| 100 KiB: most memory of a node, MiB | 509, 565, 517; 579, 513 | 1,116, 978, 1,257 | 579, 533, 532 |
| one queue: messages for a second of CPU | 35,200, 32,600, 37,000 | 40,600, 36,900, 37,500 | not run |
| 1,000 queues: the same | 18,600, 18,700, 20,000 | 21,700, 19,400, 20,000 | not run |
| 500 a second: the same | 613, 599, 620 | 609, 577, 587 | not run |
| 500 a second: confirm p50, ms | 1.91, 2.30, 1.80 | 2.16, 2.48, 2.24 | not run |

So a large message takes 0.77 times the CPU, and one of 1 KiB about 0.93 times. The aim was 0.6. 
Light load was run three more times: 700, 639 and 648 messages for a second of CPU before, and 603, 590 and 621 after, with a p50 of 1.67, 1.68 and 1.81 ms before, and 2.35, 1.70 and 2.02 after.
**So it was slightly worse in all six pairs.** That is not traced, and may come from another change since `4debcfc`.

Last, `4debcfc` and `ffd1cd4` ran in turn on a 32-core machine, for 4 s after 2 s of warming up. It was meant to be quiet, but its host took 184 s of CPU from the second new run, and about 50 s from each third run.

| | `4debcfc` | `ffd1cd4` |
|---|---|---|
| one queue: thousands a second | 175, 238, 119 | 293, 102, 189 |
| messages for a second of CPU | 23,500, 33,100, 25,300 | 36,100, 23,500, 28,200 |
| 1,000 queues: thousands a second | 153, 147, 132 | 133, 93, 158 |
| messages for a second of CPU | 24,300, 23,800, 22,500 | 21,800, 15,900, 26,500 |
| confirm p99, ms | 283, 270, 311 | 684, 416, 305 |
| most memory of a node, MiB | 782, 781, 801 | 1,667, 860, 1,141 |
| 12 queues, 100 KiB: a second | 3,963, 4,410, 4,028 | 5,334, 3,626, 5,132 |
| messages for a second of CPU | 533, 573, 533 | 624, 520, 652 |
| 10,000 queues, Zipf 1.1, 71,000 a second offered: thousands delivered | 51, 47, 47 | 65, 54, 63 |
| messages for a second of CPU | 5,350, 5,150, 5,350 | 10,260, 8,850, 9,950 |
| confirm p50, ms | 1,020, 1,090, 897 | 346, 918, 385 |
| confirm p99, ms | 2,023, 2,327, 3,260 | 725, 1,565, 717 |
| most memory of a node, MiB | 618, 657, 656 | 1,573, 1,445, 1,598 |

The uneven queues clearly gain. **With 1,000 even queues the median is worse, even in the undisturbed first run.** The guess is that so short a run mostly times the page faults of a heap that is still growing.
A longer run, with and without the larger heap, would tell.

## A narrower rule for the larger heap

With 1,000 even queues the larger heap [doubled memory and gained nothing](figures-after-the-release.md). Sixteen bytes for each scanned byte was a guess at what collecting costs, and the runtime measures that.
So beyond 400 MiB a heap now grows only until collecting takes 6% of the CPU that all else does. These are single runs of 6 s on a quiet 32-core machine. Memory is that of all three nodes.

| | 16 bytes for each scanned | 6% of the CPU |
|---|---|---|
| 1,000 even queues: thousands a second | 174 | 171 |
| cores | 5.58 | 5.92 |
| memory, MiB | 2,820 | 1,674 |
| 10,000 queues, Zipf 1.1, 61,000 a second offered: thousands delivered | 60.1 | 54.4 |
| cores | 4.89 | 4.96 |
| memory, MiB | 3,668 | 3,123 |
| confirm p99, ms | 516 | 983 |

The uneven case was worse, so the allowance now falls by at most a quarter at each collection.

## What was left out

- **Ageing a fast log by time.** The prototype kept over 1 GiB of log, failed `TestDiskUseStaysLevel`, and alone was slower on disk. It was not tried again.
- **Huge pages for the heap.** Go has no way to ask for them, so the prototype allocates a large range, marks it and frees it. The kernel may then fill pages that the runtime believes it has given back,
  which the memory limit does not see, and a fault may wait for compaction.
- **The cost of an entry.** On six nodes with 1,500 queues at 1,500 messages a second, system calls took 28% of the CPU, and Go's scheduler 17%. All of `multiraft`'s processing took 6.5%, and copying under 1%.
  So none of this helps `steady` or the latency at light load. Those need fewer packets and fewer wakings of threads: see [polling](polling.md) and [fewer-packets](fewer-packets.md).

## What remains

A body is still copied on the loops into the entry, into each copy's log, and into a message that a node sends to itself. Off the loops it is copied three times for TLS on the way out, and once on the way in.
It is also summed three times on each copy: for its record, its batch and the lineage. Those sums were 14% of the CPU with bodies of 100 KiB, before the first two shared a pass.
The batch's sum could be derived from its records' by combining CRCs, with no change of format.

## Attack

An independent check followed each buffer that is now passed by reference, and found none that is reused or changed. Six runs of real processes then checked 144,622 confirmed messages byte for byte, without a violation.
Each had a pause, the drain of a dead node, a link that was cut one way, a power cut of all nodes and an emptied disk.
Ordinary bodies had 600 bytes to 30 KiB, and a few had 2 to 24 MiB, so some travelled as parcels.
Two runs had `--memory-limit 256MiB`, and no node passed 190 MiB in the first of them. One mixed this build with the first release. One ran under the race detector, which reported nothing.
With uncleared memory filled with a pattern, the [runs on sleeping copies](dormant-copies.md#attack) passed too, and the files that were left by their pika run held no trace of it.
