# Twelve machines at the target's load for a node

## The question

With v0.5.0, twelve machines of 8 cores had a steady p99 of 300 to 400 ms at the target's load for a node, where the network had 10. Is that gone? If not, where does a slow message wait?
And what do clients see there when a rack is replaced, a zone is lost, or all power is cut?

One machine cannot answer. Its 32 cores carry three such nodes, and with three nodes every queue is on every node. It also has no network, and no way to drop what was not synced.

## The machines

There were 12 virtual machines of 8 cores in 3 zones, two more as newcomers, and 11 of 4 cores for the clients. The cluster had 250,000 queues with a binding each, so 62,500 copies on a node, and 48,000 connections.
50,000 queues had a consumer or messages, and 10,000 shared 120,000 messages of 1 KiB a second by Zipf 0.8. Four cells were named, unless the table says otherwise. The lab checked every message.

Traffic passes through a tunnel in user space, on the machines' own cores. The same loop of Python took 0.57 to 1.26 s on them. Each row is one run, in this order, with 40 s timed.

## Steady

| build | median | p99 | a bare round trip on four links: median; p99 | cores of all nodes | writes to peers a second | CPU withheld |
|---|---|---|---|---|---|---|
| `95136589`, with the publishers on half of the nodes | 82 ms | **9,100** | 16 to 20; 49 to 94 (two links) | 29 | 113,000 | 1 to 32% |
| the same, with even publishers | 69 | **21,800** | 6 to 23; 12 to 55 | 29 | 121,000 | 0 to 34% |
| the same, at half the rate | 47 | 266 | 3 to 19; 8 to 51 | 25 | 125,000 | 0 to 34% |
| the same, with a door that never narrows | 68 | 251 | 9 to 26; 17 to 72 | 31 | 122,000 | 0 to 15% |
| v0.5.0 | 99 | 489 | 6 to 18; 14 to 81 | 36 | 79,000 | 0 to 20% |
| no door, 3 cells | 93 | 578 | 7 to 23; 24 to 79 | 26 | 74,000 | 1 to 36% |
| no door, `34c88e18`, which shares links among cells | 57 | 1,073 | 6 to 22; 13 to 172 | 31 | 63,000 | 1 to 36% |
| the same, with 7 cells | 44 | 162 | 7 to 14; 14 to 31 | 36 | 64,000 | 0 to 17% |

The second row ended in a power cut, so the publishes that still waited count as unanswered. The seventh had about 220 ms until its twentieth second.

**So the slow p99 was not gone. We had made it far worse, and one machine had not shown that.**

- **The door was a regression.** It narrowed on the slowest machines, since their messages took over 100 ms. The busiest queues' publishers then fell up to 47 s behind, while all others ran at 70 ms.
  The cluster had the capacity: without the door nobody waited over 0.7 s. We had only ever timed the door at three times the capacity, and on a quick network. [Its entry](the-door-at-a-distance.md) has the cure.
- **Otherwise a slow message waits for loops and links, and not for disks.** Without the door, the p99 of the waits were 70 ms for a loop and 77 for a link, and a write took 0.12 ms. A confirm passes six turns and four links.
  The tail came from the one or two slowest machines, where three working loops were saturated while a quarter of the cores idled. So more cells won, once their links were shared.
- **Half the load cost 85% as much.** Turns, packets and syncs fill whatever time there is.
- **These machines cannot show 15 ms.** The kernel and the tunnel took 26 to 34% of a machine in every run, which is more than Drover's own code. A confirm needs three bare round trips, the client's included, and one has a p99 of 12 to 170 ms.

### A flaw in our earlier runs

A backlog on every second queue left the traffic to the odd ones. With an even number of nodes, that put all publishers on half of the nodes. The first row has that flaw, and by the same arithmetic so had [the full-size runs](where-the-time-goes.md).
The later rows have a backlog on every fifth queue.

## Faults

| | what clients saw | the target |
|---|---|---|
| a rack of two is replaced, and one of them is frozen: 125,000 copies, at the full rate, beside the narrowed door | drained in 8.8 s; level and verified after 13.9 | 5 s |
| the same at half the rate, with shared links and a build that logged its steps | drained in 3.4 s; verified after 4.5. The p99 through staying nodes went from 97 ms to 422 | 5 s, at 30 ms |
| a zone of four freezes, at half the rate | through the other nodes the p99 was 1.8 s in the first second, 0.8 in the next, and as before from the third | confirming within 3 s |
| every machine loses power, and what it had not synced, at the full rate | the nodes started 1.5 s later. Half of what was due at the start was confirmed within 4 s, and the slowest queues caught up after 14 s | 3 s |

The frozen zone's own clients needed 15 s to miss their heartbeats. When all 16,000 then reconnected, the others' p99 was 1 to 4 s for six seconds. The zone was not replaced.
No run lost or reordered a message, of 64 million.
