# Real machines, for v0.8.0

## The questions

One machine cannot answer these. Its nodes share cores, a disk and a loopback, it carries a fortieth of the traffic, and it cannot drop what was not synced.

1. Where does a rack's time go at full size, now that [snapshots go in parts](snapshots-in-parts.md) and [moves have a window](a-window-for-moves.md)? The window follows the worst node's lag, and only separate machines have one starved node among fifty sound ones.
2. What do the changes that follow from that gain there?
3. How soon after a blackout do queues in use confirm, and is anything lost?

## The method

There were 56 machines of 8 cores with five cells each, in three zones, 41 of 3 cores for the clients, and one to steer. Traffic passes through a tunnel in user space on the machines' own cores.
A million queues had a binding each. 100,000 had a consumer, and 10,000 of those shared 500,000 messages of 1 KiB a second by Zipf 0.8, over 200,000 connections. 25,000 more held 400 MiB, since a disk has 8 GiB.

The rack, two of its eight nodes and one of the eight newcomers were drawn at random for each run. Those three were frozen 50 s into the load, as the newcomers left maintenance and the drain began. The time counts from then.
`drover-lab await --trace` verified the end on every node. Then the three were thawed, and every node lost its power and what it had not synced, still under the full load. `drover-lab load` checked every message.

Beside the load, a bare program took 1 KiB from a client through a gateway and a leader to two followers, and synced it. That is the least that a confirm can cost on those machines at that moment. Each node also took a profile, and its metrics were read eight times a second.

## Before

This is one run of `abb855a9`. The hosts withheld 4% of the median node's CPU, and 51% of the worst one's.

| | took | the limit |
|---|---|---|
| the rack is retired, verified | **17.9 s** | [about 1.5 s](where-the-time-goes.md#before-the-work-on-speed) with round trips of 6 ms |
| a bare round trip: median; p99 | 31 ms; 110 | 2.2; 11 without the load |
| a steady confirm: median; p99 at the median client machine | 130 ms; about 350 | 87; 247 for the bare program |
| a steady confirm: p99 of all | over 50 s, and growing | |

| phase | nodes | half | 90% | last | up to the 90%: cores of 8 | MB/s sent | moves waited for the scheduler | for their steps | no move to lead |
|---|---|---|---|---|---|---|---|---|---|
| lead 2.0 million changes | 41 | 10.0 s | 17.3 | 17.6 | 2.6 | 48 | 60% | 4% | 36% |
| receive 496,000 copies | 13 | 15.7 | 17.0 | 17.2 | 2.7 | 67 | 9% | 4% | 87% |
| fetch 284 MB | 7 | 11.3 | 16.6 | 16.6 | 2.8 | 67 | 11% | 0% | 89% |
| erase 373,000 copies | 6 | 13.2 | 17.6 | 17.6 | 1.8 | 18 | 43% | 3% | 54% |

| s | what happened |
|---|---|
| to 0.7 | The newcomers left maintenance, and the drain was committed. |
| to 2.4 | The plan reached the nodes. The hung newcomer's share was planned again at 3.0. |
| 1 to 5 | A tenth of the copies moved. Each leader had 10,000 to 19,000 waiting. |
| 5 to 8 | Four fifths moved, at up to 190,000 a second. |
| 10.5 | The metadata's own copy had moved. |
| 9 to 17.6 | The last 25,000 moved, most of them from one leader with 24% of its CPU withheld, at 1,000 a second. |

- **The machines waited for our own pace, which protected nobody.** They were 55% busy, and the clients' median did not change. A round trip of 31 ms always counts as lag for the window, whose thresholds were chosen on loopback.
- **The tunnel was near its limit.** Its process took 70% of a core on every node, and the round trip was five times that recorded for [the last run at this rate](real-machines-for-v0.7.0.md#the-whole-target). So the 17.9 s and that run's 10.1 s may not be of like machines.
- **Six of 48 nodes were called sick before the drain,** two of them with round trips no worse than the others'. When the frozen nodes' clients reconnected, 22 were. Their handovers competed with the drain.
- **The busiest queue got about half of its 18,000 a second,** and its publisher fell a minute behind. That is the p99 of all.
- **After the blackout** publishes were taken from the sixth second. The median was as usual after 17 s, and the median client machine's p99 after 28. Status did not answer for 20 s.
- Nothing was lost, reordered or nacked, of 114 million.

## After

Each row is one drain, and each build had fresh machines. The p99 is that of the 30 s before the drain. The last two builds had a prefetch of 16,384, and the first two 4,096.

| build | what it adds | CPU withheld: median; worst | a bare round trip: median; p99, ms | 99% have moved, s | done, s | a confirm's median before; the bare program's, ms |
|---|---|---|---|---|---|---|
| `abb855a9` | | 4%; 51% | 31; 110 | 14 | **17.9**, verified | 131; 87 |
| `cb62ac4b`, without load | [a window for each lagging node](a-window-for-moves.md), and most of [the metadata's part](the-metadata-in-a-drain.md) | | 2 | | **4.5**, verified | |
| `cb62ac4b`, with 1,125,000 queues | | 5%; 66% | 15; 78 | 5.5 | **8.3**, verified | 88; 39 |
| `a8388391` | [fewer round trips](waits-in-a-move.md), [true verdicts](bugs/sound-nodes-blame-their-links.md), and [restarts](after-a-blackout.md) | 6%; 33% | 20; 69 | 3.6 | **6.8**, verified | 92; 55 |
| `8d276ba5` | a quicker start of moves, and [of bytes](a-rack-with-many-backlogs.md) | 6%; 63% | 20; 278 | 15 | **180**, by status | 94; 55 |
| `8d276ba5`, a minute after its blackout | | 3%; 29% | 22; 110 | 7 | **65**, by `drover drain` | 102; 55 |

The third and sixth rows were their cluster's second drain, onto the nodes that the first had emptied. In the third the listing ended after the thaw. The listings of the last two rows did not end in the time that I gave them.
No run lost or reordered a message, of 533 million in all. Only the last cluster had nacks.

**The target of 3 s is missed.** The bulk is two to four times as quick as before, and the end is decided by whichever machine or queue is worst. The machines differed so much that no row gives one change's own gain. The linked entries have those that were measured.

This is the run of `a8388391`. Machines were 55% busy.

| phase | nodes | half | 90% | last | up to the 90%: cores of 8 | MB/s sent | moves waited for the scheduler | for their steps | no move to lead |
|---|---|---|---|---|---|---|---|---|---|
| lead 2.1 million changes | 44 | 3.0 s | 3.6 | 6.3 | 2.6 | 45 | 30% | 13% | 57% |
| receive 502,000 copies | 15 | 3.1 | 3.8 | 4.3 | 2.3 | 38 | 0% | 0% | 100% |
| fetch 64 MB | 7 | 2.5 | 5.1 | 5.1 | 1.8 | 11 | 0% | 0% | 100% |
| erase 375,000 copies | 6 | 3.9 | 6.3 | 6.3 | 2.1 | 29 | 22% | 5% | 73% |

| s | what happened | the limit on these machines |
|---|---|---|
| to 0.5 | The newcomers left maintenance, and the drain was assessed and committed. | 0.3, for two commands of three round trips and a sync each |
| to 1.5 | The plan was made, committed and sent, and the dead were noticed. | 0.8 more, to notice the dead |
| to 3.7 | All but 51 copies moved. | 0.5, for five steps of a round trip and a sync, and the report |
| to 6.8 | Two busy queues and two shelves. | 2.1, for the 49 MB that one newcomer fetched, at the 23 MB/s of a bare stream between two loaded nodes |

So the limit here is about 1.6 s without that one backlog, and 3.4 s with it.

### The p99

| build | steady p99: all clients; without the busiest queue's machine, ms | the bare program's, ms | the worst 5 s in the drain, through staying nodes and without that machine, ms |
|---|---|---|---|
| `abb855a9` | 56,000; 1,548 | 247 | unanswered |
| `cb62ac4b` | 9,044; 1,466 | 139 | 15,860 |
| `a8388391` | 9,241; 967 | 220 | 4,293 |

**Neither target for the p99 is shown to hold.** The busiest queue needs 19 MB/s between each of three pairs of machines, [which this network does not carry](busy-queues-on-a-crowded-network.md), and the next few are close to that. Their publishers' lines make the p99 of all.
The median client machine had a p99 of 230 to 360 ms in the seconds before the drain of `a8388391`, which is 1.0 to 1.6 times the bare program's. In the drain it had 300 to 480 ms, and 860 in the second of the elections.

### The two bad drains

- **180 s.** [One staying node was starved](bugs/drain-waits-for-a-starved-member.md), and the queues that shared it with a dead leaver could hardly step or elect. No other run had so slow a machine, so we cannot tell whether the older builds would have done better.
- **65 s.** All but one copy had moved after 11 s. That was the busiest queue's, whose consumer had fallen 1 GiB behind. It was blocked until about the 28th second, since its majority needed a copy that was still fetching, and then moved at 26 MB/s, which is what one link carries.
  No move began before 3.2 s, although the plan was made at 1.2. That was not traced.

### Blackouts

| build | publishes are taken, s after the start | the median is under twice the usual one, s | the median client machine's p99 is usual, s | status answers, s |
|---|---|---|---|---|
| `abb855a9` | 6 | 14 | 28 | 20 |
| `a8388391` | 3 | 10 | over 30, beside a node with half of its CPU withheld | 11 |
| `8d276ba5` | 4 | 12 | 18 | 15 |

## What stands in the way

1. **A starved member beside a dead one.** It is the only thing here that takes minutes.
2. **A busy queue's bytes come over one link.** They could come from both other copies, and a queue whose publisher is near a link's limit leaves no room for them.
3. **The first 1.5 s,** in which nothing moves.
4. **The bulk's 2.1 s,** in a third of which leaders still wait for their scheduler. The last build starts moves twice as fast, and had no run that could show it.
5. **Packets.** A node writes to its peers 5,500 times a second, and that takes this network's round trip from 2 ms to 20.

## What I wasted

The four clusters took 436 core-hours. On the second, my command with the load's start time arrived 4 s late, so its first drain and its blackout had no load.
