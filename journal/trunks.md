# Trunks: one link for each pair of machines

**Problem.** At full size every cell had a link to every other. A machine had about 900 links, and wrote to them 9,000 to 11,000 times a second at any load. The kernel and the network's tunnel took twice the CPU of Drover's own code,
and a round trip grew from 6 ms to 27. Links then [keep their frames apart](packets.md), by up to 25 ms at each of a confirm's four hops.

## What the writes carry

`go test ./internal/server/core -run CountPackets -packets 48` counts them in simulated time. It has 48 machines of four cells, and 9,600 queues that share 96,000 messages a second by Zipf 0.8.
These are for one machine in one second, on a network with room to spare. A temporary counter gave the kinds.

| | idle | 2,000 messages a second |
|---|---|---|
| writes | 1,079 | 13,483 |
| bare heartbeats and their answers | 1,076 | 172 |
| appends; their answers | | 3,915; 3,914 |
| commit notices | | 74 |
| publishes and acks to leaders | | 2,259 |
| confirms and deliveries | | 3,628 |

**I had expected idle chatter, which grows with the square of the cells. Under load it is 1% of the writes.** A message takes 6.7 frames, and somebody waits for nearly all of them. Notices and acks already ride along.
So one verdict on liveness for each pair of machines would save nothing that matters, and it would lose the verdict on a single hung cell. Placement already keeps a queue's copies in like-numbered cells.

**The floor.** If frames never wait, each is a write, whatever the links. If a link waits for a gap `g`, a machine with `L` links makes `L/g` writes at most. Cells' own links have `L` = 423, and shared ones 47.
The writes seemed independent of the load because the gap rose until the network kept up. So sharing does not remove writes by itself: it buys the same number with a ninth of the waiting.

## Options

| | links | against |
|---|---|---|
| The senders share a link to each cell | 141 | A third of the gain. It needs no further thread. |
| One cell reads the shared link for its siblings | 47 | Its long turns, or its stall, would hold up the others. |
| **A thread of its own reads it** | 47 | Each frame takes one more step, from that thread to its loop. |
| One mesh for the machine | 47 | Marks of old disks, runs and gaps are facts of a cell, and safety rests on them. |

A trunk therefore carries the cells' frames unchanged. The mesh still numbers them, and judges each cell by itself.

- **Each cell sets its own timer** for what it has added, so none depends on a sibling's loop. The runtime's timers would wake two threads, and be up to a millisecond late.
- **A bundle says how long each frame has waited.** The gap follows the round trip, so a wait that counted would lengthen itself.
- **The gap is half of a link's own.** If all of the network's delay came from our packets, the whole gap would be best, and half costs 5% more. If none did, half saves a quarter. Both figures are computed.
- **A full inbox loses frames, and the trunk is still read.** To stop reading would stall the siblings. The loss shows as a gap, as one in a link's full queue does.
- **A cell cannot close a trunk that works for another.** Otherwise one dead cell would reset its siblings every three seconds.
- **Relayed frames take trunks too.** Otherwise the search for a route, when a rack dies, would begin with hundreds of handshakes.
- **Small clusters keep the cells' own links.** Those are needed anyway, for first cells, for the other lanes and beside v0.6.0. The threshold of eight machines is a judgement.

## Measured

In simulated time, at 2,000 messages a second for each machine. The congested network takes 2 ms for a round trip, and 2 ms more for each thousand writes that a machine makes in a second. That is fitted to the full-size run.

| machines | network | own links: writes; p50 and p99 of a confirm, ms | trunks |
|---|---|---|---|
| 12 | idle | 554 | 331 |
| | quick | 13,003; 2.3 and 3.4 | 12,674; 2.3 and 3.4 |
| | congested | 5,622; 41 and 64 | 3,250; 23 and 33 |
| 48 | idle | 1,079 | 828 |
| | quick | 13,483; 2.3 and 3.5 | 13,192; 2.4 and 3.5 |
| | congested | 7,873; 50 and 83 | 5,885; 37 and 54 |

On one 32-core machine, where packets are cheap, the step from the trunks' thread to the loop cost a sixth more CPU at first. Each arrival woke the loop's own thread, and the cell's poller no longer saw a crowd, so it stopped [making rounds](cost-of-a-message.md).
These are eight nodes of four cells, with 4,000 queues and 30,000 messages a second, for 5 s. Each row is added to the one before, and all ran in turn, three times. The host withheld up to 24 s of CPU in the first round, and under 2 s in the others.

| | µs for a message | p50, ms | p99, ms |
|---|---|---|---|
| own links | 551, 487, 501 | 7.7, 5.6, 5.7 | 27, 24, 27 |
| trunks | 563, 582, 587 | 7.8, 6.6, 6.4 | 17, 17, 18 |
| their poller makes rounds from five trunks on, and not ten | 547, 556, 563 | 7.9, 6.6, 6.4 | 17, 18, 18 |
| it wakes the cell's poller, and not the loop's thread | 555, 557, 567 | 7.4, 6.6, 6.4 | 18, 18, 15 |
| **and that poller then makes rounds too** | 504, 504, 507 | 7.0, 6.6, 6.7 | 22, 17, 19 |

So trunks now cost about the same CPU there, a millisecond more at the median, and a third less at p99. Such short runs hold few collections. The last row was timed as a prototype.
What was kept counts only the trunks that are busy, so that heartbeats alone do not make a lone client wait for rounds. In turn with the commit before it, that took 509, 503 and 511 µs against 615, 574 and 583, at the same p99.
A lone client's confirm on a real cluster with trunks was not timed.

On twelve virtual machines of 8 cores, at 120,000 messages a second. These are **single runs**, on hosts that withheld up to 36% of a machine. The runs with trunks had no door, and other changes too.

| | writes a second; links | cores | p50 and p99 of a confirm at the nodes, ms | at the clients |
|---|---|---|---|---|
| own links, 4 cells | 121,000; 3,218 | 29.3 | 60 and 468 | 69 and 21,758, which was [the door](the-door-at-a-distance.md) |
| trunks, 4 cells | 63,000; 1,104 | 31.2 | 48 and 238 | 57 and 1,073, once one starved machine fell behind |
| trunks, 7 cells | 64,000; 2,079 | 36.4 | 41 and 181 | 44 and 162 |

**The kernel and the tunnel still took 29 to 33% of a machine.** I had expected that to follow the writes. The clients' own packets are about 40,000 a second for each machine, and the round trip hardly fell.
So my model of the network, in which all delay is due to our writes, flatters trunks. What they do give is that further cells no longer cost packets.

So a node with trunks takes a cell for each 2 cores, and not each 2.5: five on eight cores, which is also the most that 48 machines may have. That rests on the single runs above, of four and of seven cells. Five were not run.

At full size, with five cells and a fifth of the target's traffic, the median machine had 150 links and made 7,400 writes a second, where it had 900 and 9,200. The kernel and the tunnel still took about 31%.
Two readings of the steady p99 were 115 and 143 ms. It had been 143 ms without trunks, on other hosts. **So no gain in latency shows at that load.** The full load has not been run with trunks.
The roofline on those machines is two idle round trips and a sync, which is about 110 ms at p99.
