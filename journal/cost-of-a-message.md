# The cost and the tail of a single message

Real traffic is single messages to many uneven queues, and Drover was tuned for saturated batches. [cell.yaml](../scenarios/cell.yaml) gives each of three nodes one cell's share of the target:
21,000 queues, 10,000 messages a second in all, and 4,000 connections. [cell-dense.yaml](../scenarios/cell-dense.yaml) has the same traffic beside 62,500 copies and 4,000 connections on each node.
An earlier study found a p99 of 190 to 400 ms, and 390 µs and 24 KB of garbage for a message, on a crowded machine. A bare program with the same sockets, ciphers and syncs took 61 µs, at a p99 of 4 ms.

## Where it stands

**Most targets are missed.** These are single runs on a 32-core machine, on disk, with all of this release's changes, shelves included. The host withheld under 3% of the CPU, but 4% in `saturate-1000-queues`.
In the first two rows, two clusters ran side by side on 16 cores each, and shared the disk.

| | v0.5.0 | now | target |
|---|---|---|---|
| `cell-dense`, with 10 and 7 collections: p99; in the worst 5 s; of deliveries, ms | 123; 133; 121 | 93; **181**; 94 | 10; 15; 30 |
| the same: µs; KB; MiB resident | 451; 26.7; 1,577 | 383; 10.7; 1,359 | memory below v0.5.0's |
| `cell`, with 4 collections: p99; worst 5 s; µs; KB | not run | 35; 51; 356; 11.5 | 10; 15; 190; 6 |
| `saturate-1000-queues`: thousands a second; µs | 338; 59.1 | 382; 52.8 | 1.3 and 0.7 times; it is 1.13 and 0.89 |
| `saturate-1-queue`: thousands a second; µs | 236; 23.2 | 246; 22.4 | no worse |
| a lone client's median, ms | 0.87 | **0.93** | no worse |
| `replace-busy`: p99 before and in the move, ms | 67 and 167 | 56 and **243** | 15 and 30 |
| `drain-rack`: p99 before and in the move, ms; seconds | 14.0 and 23.9; 3.41 | 12.0 and 28.8; 2.34 | |

It was better **before shelves were switched on**, and before the other changes of that hour:

| | median and p99, ms | worst 5 s | µs | KB |
|---|---|---|---|---|
| `cell` alone on the machine, before buffers were lent | 5.4 and 21.1 | 25.7 | 313 | 15.5 |
| the same in memory | 4.7 and 16.5 | 18.7 | 283 | 15.4 |
| `cell` beside another cluster | 6.7 and 27.3 | 31.7 | 312 | 11.2 |
| `cell-dense` alone, with **only two collections** | 6.5 and 21.8 | 27.4 | 331 | 10.4 |

So a message has since become about 45 µs dearer, on a loop that had little to spare. The likely cause is that a queue boards after 5 s, while thousands of these queues get a message every 5 to 60 s.
A profile has 5% of the CPU in waking and boarding, and `shelver.continuePass` is the only chore left among the commonest long turns. **No run has compared the two with only shelves switched.** [Later runs](tail-of-a-message.md) did, and the 93 ms did not come back.

Of the confirms over 10 ms in one such run, 25% overlapped a collection on some node, a further 13% a sync over 3 ms, and 4% the joining of a huge page. Nearly all of the rest overlapped only turns over 1.5 ms, most of which had many small events.

## What each change gained by itself

All times are from a 32-core virtual machine, in **single runs** of 20 s with a switch for each change. Each held three collections or more. Its host withheld between 0 and 40% of the CPU, so compare only within a row.
A difference under 5% of the CPU, or under a third of the p99, means nothing.

| change | without; with | verdict |
|---|---|---|
| Paced rounds on one thread, for many occasional clients too | 384 and 322 µs, side by side on a starved host (the second had no spacing either) | kept |
| Buffers of frames, of followers' entries and of the cache are used again | 15.1 and 10.5 KB; 910 and 780 MiB resident; the same CPU | kept for the collections and the memory |
| The catalog and the evacuation keep their buffers, and streams age for longer | 23.6 and 18.4 KB | kept |
| Streams age for 8 segments, not 2, by itself | 20.1 and 18.4 KB; no change of CPU showed | kept |
| Busy groups stay on Raft's fast path | 16.1 and 15.4 KB; 284 and 283 µs | kept, since followers now rest between entries and pin no frames |
| Huge pages | 326 and 319 µs, but the second also lacked the yield | kept; **the gain is within the noise** |
| Yielding during a collection | a p99 of 98 ms without it, beside 87 with it and without huge pages, on a starved host | kept; **not shown by itself** |
| No spacing of syncs or frames at all, and larger writes on the loop | a p99 of 21.1 ms with them, and 14.8 without | kept, since 48 nodes on one disk need them |
| [No spacing of syncs under 0.8 ms](cost-of-a-message-quick-syncs.patch) | a p99 of 35 and 47 ms; in `drain-rack`'s move, 29 and 37 | dropped |
| Writes to sockets leave the loop | 312 and 382 µs; a p99 of 27 and 31 ms | dropped |
| Rounds of 0.25 ms | 329 and 333 µs; a median of 11.5 and 10.4 ms, on a starved host | not taken |

Short chores, the line of aging streams and the timers' heap have no switch. Together with the rest they took the turns over 4 ms from about 900 in a run to between 30 and 250.

## What was built, and why

**Chores.** After each segment the log searched all streams, and asked thousands for checkpoints. Streams now wait in a line, and are asked at the pace at which they were written to (`wal/aging.go`).
Notices are spread over their half second. Audits, walks and reports take 64 to 100 items in a turn, where they took 250 to 2,000. A confirm passes through six turns, so each must be well under a millisecond.

`TestNoTurnGrowsWithTheNumberOfQueues` plays one seed with 1,500 and with 12,000 queues, three times each, and compares the least CPU that each function took in each turn. A count of visits would have been exact, but sees only the walks that report to it.
The test found that the scrub visited every cold space, which took 12 ms beside 62,500 copies. It covers copies, streams and sessions in a quiet cluster. It has no connections, faults or moves, and it overlooks a walk that takes less than about a millisecond at 12,000 queues.

**Rounds.** A crowded poller keeps the loop's baton, and sleeps between rounds. A finished sync or a timer then wakes no thread. Before, only ten busy links made a crowd. Clients now count too, but only those that were silent for 16 ms.
A client that waits for each confirm is never silent for so long, so pauses do not lower its rate. Beyond 80% of load the turns go back to a thread of their own, and a connection with over 16 KiB to read always does.

**The collector's idle workers.** A goroutine that is woken waits on its waker's processor until an idle one steals it. During a collection no processor is idle, and the workers that mark on the spare ones look only at their own queue and the global one (`pollWork` in Go's runtime).
The poller and a busy loop never block, so whatever they woke waited 10 to 20 ms for their preemption. They now yield while a collection runs. This is from reading the runtime. No measurement has isolated it.

**Spacing.** A sync was timed until the loop heard of it, and a round trip included the waits for both loops. So a busy loop looked like a congested disk or link, and was made to wait for up to 4 and 25 ms more.
`Loop.Waited` and `Loop.Lag` now take that out.

**The fast path.** It kept every input since a group was last at rest, so a busy group fell back to the library within 96 inputs. `rawnode/shorten.go` replaces the tape by the shortest that leads to the same state, and the differential test checks that against the library.
A follower is now at rest once its entries are synced, and reads them from the log's cache when it hears of their commit. Before, it held the frames that they came in for up to a second: 89 MB of a heap of 455.

**Buffers.** The danger is a use after release, in code that somebody writes later. So keeping is the default, and lending is what a caller asks for. `Mesh.Handle` gives a copy, and `HandleLent` does not. `Stream.Cached` takes its chunk out of use, and `Peek` does not.
Only Raft's ordinary messages, a queue's `Apply`, and deliveries from small entries borrow. Every simulated world overwrites what is returned. Frames over 32 KiB are not lent, since the copies would fall on a saturated loop.

**The heap's goal** allows for 8 s of garbage, where it allowed for 2, within the old bounds of an eighth of the limit and 2 GiB. A small node is bounded as before.

## Wrong guesses

- I expected the collector to be all of the tail. Once chores were short, few long turns fell within a collection. **The loop is about 70% busy**: its median turn is 0.35 ms in a round of 0.5. So a delay of 1 ms takes 3 ms to work off, and a host that withholds a tenth of the CPU doubles the p99.
- I expected to relieve the loop by handing its writes to other threads. That cost 70 µs a message, and the turns were hardly shorter at the 99th percentile.
- I expected more of huge pages. If the host maps the guest in small pages, the TLB holds only those.
- A first series put three clusters on the same ten cores by mistake, and showed medians of 30 ms. Its figures for garbage are used above, and none of its times.

## The loss at saturation

Earlier prototypes lost 30% of the saturated rate, and their rounds on one thread were suspected. So was the reading that they did there, and I believed that too.
I ran them on `saturate-1000-queues` for 5 s, three times in turn, in memory, on five cores of a crowded machine:

| on top of their short chores | thousands a second | µs |
|---|---|---|
| nothing | 89, 90, 90 | 40, 38, 38 |
| rounds on one thread, with reads of 256 KiB there | 102, 77, 87 | 35, 39, 40 |
| 2 GiB of headroom | 78, 91, 95 | 47, 40, 39 |
| that headroom, and huge pages | 77, 81, 87 | 47, 48, 44 |
| all of them | 68, 77, 82 | 59, 47, 46 |

**It is the growing heap, with huge pages on top.** In so short a run every byte of a 2 GiB heap is touched for the first time, and the prototype also had the kernel join each new mapping at once. Huge pages with a small heap cost nothing (110, and 34 µs, in one run).
So Drover's heap keeps its old bounds, and it joins only pages that are resident, for a ninth of the time at most.

## What stands in the way

A profile of `cell.yaml` in memory, at 238 µs a message:

| part | µs | what it would take |
|---|---|---|
| reads and writes of sockets, in the kernel | 39 | fewer packets |
| the log's thread, waking it, and Go's scheduler | 23 | asynchronous writes |
| collections | 15 | fewer pointers in busy queues |
| Raft and the log, without applying | 43 | flat state |
| applying, on three copies | 16 | the same |
| timers and chores | 12 | |
| the gateway, sessions, leaders and links | 90 | a shorter path |

Outside the runtime, no function has 1% by itself. The time goes to misses of the cache along a path through twelve packages, which each round walks for fewer than two messages. On an idle 32-core machine the same work takes 285 µs in memory and 300 on disk.

**Asynchronous writes were not built.** They would save 15 to 25 µs. Only direct I/O completes without a kernel thread, and it needs aligned batches. Either each batch is padded, which changes the format, or the last block is written again, and a torn write could then take a synced batch with it.

**Garbage.** About 10 KB remain. The body is copied into its stored form (0.9), into its entry (0.95), out of two frames (1.3) and to the node's own gateway (0.55). To lend those, leaders and gateways must say when they are done with a body.
The gateway's large read buffers add 0.8, and some forty small objects most of the rest.

**Packets, on many machines.** Three nodes hide the mesh. With 48 machines of three cells for queues, a node has about 420 links in use and 65,000 messages a second to send on them. On virtual machines whose network was short of packets,
links sat at their greatest gap of 25 ms, made 7,900 writes a second, and had a median round trip of 34 ms. If a machine's cells shared one link to each other machine, the writes would be about these (computed):

| gap between a link's frames | a link for each pair of cells | for each pair of machines |
|---|---|---|
| 0.5 ms | 63,000 | 47,000 |
| 2 ms | 56,000 | 22,000 |
| 25 ms | 17,000 | 1,900 |

So sharing gains little within a p99 of 15 ms, and up to nine times on a network that is short of packets. It needs a cell's number in each frame, a writer that several loops share, and a new cluster version. It was not built.
More cells relieve a busy loop, and fewer relieve such a network.
