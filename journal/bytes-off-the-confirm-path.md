# Bytes off the confirm path

## The problem

With a terabyte of backlog, each of a rack's newcomers must take in 595 MB/s for the rack to be done in 120 s. Under load v0.5.0 moved 176 MB/s on four shared cores, and its scheduler was right to hold it there,
since clients felt even that. A study of v0.5.0 found two causes. The staying nodes served most of the bytes, and the receiver was handed busy queues in the first second. A moved byte was also copied five to eight times in Go,
and left two bytes of garbage. An earlier prototype of the cures reached 487 MB/s.

## The roofline, and a new baseline

The lab's raw copy made up its bytes in memory, and neither encrypted nor checked them, so no move could be within 1.3 times of it. **The baseline has changed:** `checked_copy_s` reads files, uses TLS on two connections,
checks each block and syncs. `raw_copy_s` is still reported beside it. On a quiet 32-core machine, 4 GB took 2.2 to 2.9 s raw, and 2.3 to 3.6 s checked. The study measured 2.7 to 3.0 s of CPU for a gigabyte of such a copy.

## How blocks travel

| option | why not, or why |
|---|---|
| A grant with a token, and a worker that dials, reads the socket and writes the file. That was the prototype | It needs a table of grants that other threads read, a pipe in the simulator, and a tunnel for relays. Blocks that are not in a file yet need the old path too, so there are two. A hung source holds a job of the cold store. And bytes reach the file before the loop has tested their era. |
| The request goes on the pull's own connection | It passes by the mesh, which is what knows of old disks, of other clusters and of relays. |
| **The request stays a message. The answer takes a lane of its own, in a pooled buffer that only workers touch** | It is the one path. Relays, cells and the simulator need nothing new. The loop tests the grant before and after the read, so nothing outlives it. It costs four short turns for each 512 KiB. |

The last has the prototype's copies, and no more: one from the file, two for TLS, one to the socket, and three at the other end. The lane alone costs 1.1 to 1.4 s of CPU for a gigabyte, at both ends together
(`BenchmarkBlocks`, on a busy machine). A third of that is AES, a third the kernel, and a sixth copying. I expected reads of 16 KiB under TLS to matter, and they are a tenth of it.

A pooled buffer may hold the sound blocks of an earlier read. So a read that is short, or finds no file, must clear the rest, or it would pass its check.

Direct I/O was not built. The prototype saved up to a quarter of the CPU with it on a disk. The receiver's buffers are aligned for it.

## Who leads

The controller derives the transfers from each plan, as it does the earmarks, and publishes them ahead of the plan's records. So no entry holds them.

| option | why not, or why |
|---|---|
| A node says in its headers that it is loading | The prototype did, and leaders went to the receiver and back. The header has no bit left. And no node can tell that all others are loading too. |
| Treat it as sickness | Followers would challenge its leaders, and the planner would avoid it. |
| **The plan says so** | It is early, it covers all cells of a machine, and it can leave everybody alone when most nodes receive. |

I made three mistakes, all of which the simulator showed.

- Transfers were left out while moves were paused, so moves that resumed were a plan ahead of them. They are now hidden and shown in the same update as the pause.
- A new leader of the metadata began without them, and the leaver often is the old one. It now inherits them.
- A queue's new leader has not measured it yet. If that counted as idle, it would hand the queue straight on to the receiver. So an unmeasured queue stays where it is.

`/readyz` fails only for a machine that is leaving or new. Some balancers cut off the clients of a node that fails, and an established node that takes part in a rebalancing should not lose them.

## The pace

With both of those, a trace of the receiver showed two more limits.

- **The first 1.5 s moved under a fifth of 4 GB.** The receiver's own level rose by a quarter in each 100 ms, though it led nothing and so had no signal. Such a node now goes by the cluster's rate.
- **With a dead leaver the rate sank to 550 MB/s,** at twice the steady p99. Fetches started in waves of 20 ms, and a wave took all of a source's cores. They now start one by one, as they are paid for.

## Results

These are from a quiet 32-core machine, in turn with v0.5.0. Each node has three cores and four cells, its files are in memory, and a second cluster runs on the other 16 cores. 4 GB move, beside 4,000 messages a second.
The host withheld at most 3.3 s of CPU from any run. With cores of its own v0.5.0 is two to three times as fast as the 176 MB/s above, so the targets are held against what it did here.

| | v0.5.0 | now | target | |
|---|---|---|---|---|
| A dead leaver: MB/s | 340, 544, 604 | 720, 918, 876 | twice | met by the worst runs, 2.1 times. **Missed** by the medians, 1.6 times |
| its p99, over the steady one | 4.7, 3.1, 2.0 | 1.9, 1.6, 1.6 | 2 | met |
| its seconds of CPU for a GB | 5.3, 3.3, 3.0 | 3.1, 2.6, 2.7 | 3.5 | met |
| A live leaver: MB/s | 345 | 604 | 3 times | **missed** |
| its p99, over the steady one | 17 | 1.9 | 2 | met in that run |
| its seconds of CPU for a GB | 6.9 | 4.1 | 3.5 | **missed** |
| No load: the time over a checked copy's | 1.1 | 0.85 | 1.3 | met in that run |
| the same on a disk | 1.1 | 1.1 | 1.3 | met in that run |

The rows of one run are from before the two changes to the pace. The three runs with a live leaver after them were made, but I lost their output. With six cores for a node, code of about that time moved 1,000 and 1,170 MB/s.

The roofline on three cores is the checked copy, at 1,200 to 1,300 MB/s. Three times 345 is over four fifths of that, with clients on the same cores. The dead leaver's move reaches 58 to 76% of it.

## Faults

| fault in mid-move | before | now |
|---|---|---|
| The receiver restarts | The planner gave its copies to another node as soon as it was down, and what it had fetched was thrown away. I take this for the cause of the run of 76 s in which a plan grew by gigabytes, but did not repeat that run | A node that was fetching keeps its large copies for 15 s. One that never fetched, such as one that hung from the start, is given up at once. So is the target of a queue's only copy, whose node may be stopping. A real newcomer that was killed 4 s into a paced gigabyte fetched 0.66 GB after its restart |
| The leaver's reads hang | On FUSE, the drain ended only once the leaver counted as down: after 23 s in one run | 12 s, in one run |
| The leaver dies, or its disk is slow, rotten or failing; a staying node dies; every machine loses power; the link to the leaver is cut; the backlogs grow and are consumed | not tested | `TestABacklogMovesThroughFaults` |

The simulator did not show the hung reads. On FUSE, even opening a file waits for a hung read of it, and so do a spill, a punch and the shrinking of a deleted file. I first bounded the shrinking, then the opening, and then the reads of a spill,
and each run found the next. So a sick leaver that has no copy left now deletes its files without waiting for any job. A job that does end later may write a file, and then frees it.
