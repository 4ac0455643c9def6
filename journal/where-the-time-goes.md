# Where the main job's time goes

## The question

The whole target has never been run: 48 machines of 8 cores, a million queues, 500,000 messages a second and 200,000 connections, of which a rack is replaced while two leavers are dead and one newcomer hangs.
One machine cannot say where that time goes, since its nodes share cores and a disk, and it carries a fortieth of the traffic. So we ask machines of the full size, before the work on speed and after it.

## The machines

There were 56 virtual machines of 8 cores for the nodes, 41 of 4 cores for the clients, and one to steer. Traffic between them passes through a tunnel in user space, on their own cores.
So this is the target's size, but far from its hardware:

- In the first run the hosts withheld 1 to 57% of a node's CPU, and 20% at the median.
- With no clients, a round trip between nodes took 6.4 ms at the median and 55 ms at p99. No delay was added between zones.
- A synced copy from one machine to another ran at 160 to 280 MB/s.
- A disk had 7.8 GiB, so the backlog was 400 MiB in 100,000 queues. That is the target's shallow case. Four cells were named, which is the default beside a larger disk.

Every queue had a binding, 100,000 a consumer, and 10,000 shared the traffic by Zipf 0.8. `drover-lab load` checked every message, and `drover-lab await --trace` gave the phases.

## Before the work on speed

This is one run of `c9d9ed9e`, which is v0.6.0 in all that matters here. The newcomers were taken out of maintenance 1.5 s before the drain, so the planner also began to level the zone. That is a flaw of the staging.

| | took | the limit | how the limit was counted |
|---|---|---|---|
| the rack is retired | **119 s** | about 1.5 s | 1.1 s to notice the dead. Then the fullest newcomer takes 70,000 copies of 160 B and 60 MB of bodies at 200 MB/s, and five steps take a round trip and a sync each. |
| a confirm before the drain: typical; slowest 1% | 442 ms; over 30 s, or nacked | 15 ms; 110 ms | two idle round trips and a sync, at the median and at p99 |

| phase | nodes | half | 90% | last | up to the 90%: cores of 8 | syncs under way | MB/s sent | moves waited for the scheduler | no move to lead |
|---|---|---|---|---|---|---|---|---|---|
| receive 502,000 copies | 12 | 74 s | 85 | 89 | 2.1 | 4.2 | 46 | 61% | 38% |
| fetch 1.6 GB | 13 | 82 | 93 | 110 | 2.3 | 4.8 | 35 | 73% | 26% |
| erase 374,000 copies | 6 | 88 | 102 | 102 | 1.7 | 2.5 | 11 | 85% | 15% |

"Syncs under way" is their count times the slowest cell's latest, so it is an upper bound. The phase of leading is left out, since levelling went on after the drain.

- **The machines mostly waited, and for our own scheduler.** It saw that confirms were slow, which they had been before the drain, and moved 20 copies a second for the first 14 s. The best rate later was 7,700 a second.
- **The last were last because of their machines.** The final 17 s went to 59 busy queues with a copy on a node that its host starved.
- **Status did not answer from the 11th second to the 60th,** and the metadata changed its leader.
- **The cluster was overloaded before the drain.** It confirmed 398,000 a second. The median node used 2.5 cores, and its machine 4.3, half of them in the kernel and the tunnel. It had 989 links, and made 8,200 writes of 4 KB a second to them.
  A round trip then took 44 ms at the median. Three nodes on one machine hide this cost: every cell talks to every other.
- **Nothing confirmed was lost, of 55 million.** In 34 queues a consumer was led past its own unacknowledged messages, which came back flagged up to 3 s later. Each had walked away from one of two starved nodes, which still answered the queue.
  The manual calls those competing consumers if the old node is healthy. These nodes were not, so it counts against us.
- The lab could not verify the end: its listing of a million queues ran out of time. So 119 s is what `drover drain` said.
- An earlier attempt failed before its load began, when 41 clients listed all queues at once and the metadata answered none. Declaring took 145 to 165 s.

## With the first shelves

This is one run of `0c069de5`, minutes after [shelves](shelves.md) were switched on. The newcomers left maintenance together with the drain. The hosts withheld 23% of the median node's CPU, and 59 and 70% of two.

| | took | the limit |
|---|---|---|
| the rack is retired | **70 s** | about 1.5 s |
| 96% of its 508,000 copies have moved | 15 s | |
| a confirm before the drain: typical; slowest 1% | 602 ms; 93 s | 15 ms; 110 ms |

| phase | nodes | half | 90% | last | up to the 90%: cores of 8 | syncs under way | MB/s sent | moves waited for the scheduler | for their steps | no move to lead |
|---|---|---|---|---|---|---|---|---|---|---|
| receive | 12 | 4.1 s | 76 | 106 | 1.7 | 3.1 | 21 | 5% | 18% | 78% |
| fetch 330 MB | 15 | 58 | 64 | 72 | 1.7 | 3.6 | 44 | 7% | 22% | 71% |
| erase | 8 | 14 | 16 | 16 | 1.5 | 2.4 | 15 | 24% | 24% | 52% |

Receiving went on after the drain, since the zone was being levelled and copies left the starved nodes. For that reason the lab's check of the end failed, and 70 s is again what `drover drain` said.

- **The bottleneck moved to the tail.** The bulk went at 50,000 copies a second. The last 19,000 took 50 s, at 400 to 600 a second. Each had a dead leaver, and one of the two starved machines as a staying member, whose links waited for 1 to 8 s.
- Status was silent from the 8th second to the 13th. The metadata's leader was a leaver, and its successor waited 5 s for the starved nodes' first reports.
- **The steady state did not improve, although the nodes did.** The median node fell to 1.9 cores and from 1.4 GB to 1.1, and its loops waited 1 ms at the median. A round trip still took 34 ms, at 7,900 writes a second. These machines' network is full of packets.
- Nothing confirmed was lost, of 41 million. Five consumers overtook their own messages, [after a fix](bugs/busy-node-vouches-for-a-client-that-left.md), and all had left the most starved node. 118,000 publishes were nacked.

A run at a fifth of the rate was spoilt by my script, which sent the start time after it had passed. So the clients had gone, and the three silent nodes had been repaired, when the drain began.
What it does show is the bulk alone: **429,000 copies left six live nodes in 5.9 s,** as verified on every node. That is up to 115,000 a second. The leaders used 0.8 of their 8 cores, and waited for the scheduler for 31% of the time.

## After the work on the tail

These are two runs of `cc1f1c2d`, on fresh machines. It [no longer wakes whole shelves beside a slow member](shelves.md). The hosts were kinder too, so not all of the gain is ours.

| | 500,000 a second | 100,000 a second | the limit |
|---|---|---|---|
| CPU withheld: the median node; the worst | 8%; 44% | 14%; 31% | |
| the rack is retired | **27.2 s**, by `drover drain` | **11.7 s**, verified on every node | about 1.5 s |
| all but two of 499,000 copies have moved | 12.4 s | | |
| a confirm before the drain: typical; slowest 1% | 172 ms; 75 s | 35 ms; 143 ms | 15 ms; 110 ms |
| the worst 5 s of p99, before the drain and in it, through staying nodes | 80 s; 58 s | 168 ms; 561 ms, elections included | |
| confirmed; lost, reordered or overtaken | 40 million; none | 7.8 million; none | |

| rate | phase | nodes | half | 90% | last | up to the 90%: cores of 8 | syncs under way | MB/s sent | moves waited for the scheduler | for their steps | no move to lead |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 500,000 | receive | 12 | 2.7 s | 3.2 | 44 | 2.2 | 3.8 | 39 | 20% | 10% | 69% |
| | fetch 280 MB | 11 | 7.2 | 13.8 | 37 | 2.1 | 3.8 | 42 | 10% | 12% | 79% |
| | erase | 6 | 7.9 | 27 | 27 | 1.1 | 0.9 | 9 | 14% | 6% | 79% |
| 100,000 | lead 2.7 million changes | 53 | 3.3 | 7.7 | 9.1 | 1.6 | 3.3 | 14 | 45% | 2% | 52% |
| | receive | 15 | 2.4 | 3.4 | 3.4 | 1.9 | 4.4 | 12 | 30% | 5% | 65% |
| | erase | 6 | 9.1 | 9.5 | 9.5 | 0.9 | 1.2 | 4 | 27% | 1% | 71% |

At the full rate, copies went on leaving starved nodes after the drain. That is the late receiving and fetching, and it again spoilt the lab's check of the end.

## What stood in the way then

[One pace for moves](one-pace-for-moves.md) has the later work on the first two, and corrects our reading of the first.

1. **The scheduler, for the bulk.** Every copy had arrived after 3.4 s. The other 8 s were the remaining steps, while leaders had moves waiting for their scheduler, and used a fifth of their cores. The rate rose all the time, from 4,000 copies a second to 65,000.
   The hung newcomer's share was also planned twice. The first thing to try is a pace that starts from what a shelf's step costs.
2. **One queue, for the tail.** At the full rate the last 15 s went to a single copy. The busiest queues were a minute behind their publishers then. It was not traced.
3. **Packets, for the latency.** A node writes to its peers 9,200 times a second at a fifth of the rate, and 11,200 times at the full rate. The kernel and the tunnel take 27 to 31% of a machine at either, and Drover's own code half of that or less.
   A loop waits 0.4 to 0.8 ms at the median, and a round trip takes 8 to 27 ms. So the cost follows the number of links, which is about 900, and not the messages. Links that a machine's cells share would need about a ninth of the writes, by computation.
4. **The busiest queues do not get their rate.** At the full rate 445,000 a second were confirmed. The rest waited in the publishers' sockets, and that is the p99 of 75 s. A bounded window over a round trip of 27 ms is the likely cause, but that was not measured.
5. **The metadata, when all clients connect at once.** In four of the five runs nodes closed 16 to 991 connections, nearly all because the metadata had not answered. At a fifth of the rate that was 204 on one node, and 2,034 publishes were nacked, before the timed load began. It was not traced. Declaring took 130 s.

## With shared links and a new pace

Twelve machines have [shown what shared links and the mended door do](twelve-machines.md). Only the full size can say whether they end the overload there, where a machine has four times as many peers,
and whether the new pace retires a rack of 500,000 copies in 5 s. A million queues have also never had their power cut on real machines.

This is one run of each with `97ca09e6`, at 100,000 messages a second and with five cells. The backlog was on every fifth queue, so [the publishers were even](twelve-machines.md#a-flaw-in-our-earlier-runs). A bare round trip had a median of 7 to 12 ms, and a p99 of 15 to 64.

| | before (`cc1f1c2d`) | now |
|---|---|---|
| a steady confirm: median; p99 | 35 ms; 143 | 35 ms; 115 in one run, and 37; 143 in the next |
| a node's links; its writes to them a second | about 900; 9,200 | 150; 7,400 |
| a node's resident memory | 1.1 GB | 0.8 GB |
| declaring | 130 s | 143 s |
| the rack is retired, verified | 11.7 s | **22.1 s** |
| the worst 5 s of p99 in the drain, through staying nodes | 561 ms | 606 ms |

| phase | nodes | half | 90% | last | up to the 90%: cores of 8 | MB/s sent | moves waited for the scheduler | for their steps | no move to lead |
|---|---|---|---|---|---|---|---|---|---|
| lead 2.7 million changes | 52 | 5.7 s | 21.3 | 21.6 | 2.1 | 13 | 46% | 2% | 52% |
| receive 499,000 copies | 15 | 3.8 | 5.7 | 6.1 | 2.0 | 11 | 40% | 1% | 59% |
| erase | 6 | 11.7 | 12.1 | 12.1 | 1.5 | 7 | 36% | 1% | 63% |

- **The new pace was twice as slow, and clients gained nothing.** It had won on twelve machines and in the simulator. Loops waited 6 ms at p99, so the nodes had room. 10,000 queues waited for the hung newcomer until the eleventh second.
- **Shared links did not move the latency here.** A confirm waits for links (59 ms at p99) and not for loops, and the kernel and the tunnel still take 30% of a machine.
- **The power cut was bad, though nothing was lost.** Nodes took up to 13 s to load. Then each new leader of the metadata stood still for 3 to 5 s and was deposed, until 35 s after the start.
  29% of the publishes that were due meanwhile failed, 789,000 of them by a nack, and nodes closed 22,000 connections. The longest wait was 94 s. The target is 3 s.

## After the metadata's inbox

[The cause was only partly the pace](one-pace-for-moves.md): the metadata's leader took the seats' reports too slowly. These are two runs of `99d5c032` on fresh machines. The newcomers left maintenance by one command, together with the drain.
Both were verified on every node. The check of the end has changed since the first runs, and no longer waits for copies that move on afterwards.

| | 500,000 a second | 100,000 a second | the limit |
|---|---|---|---|
| CPU withheld: the median node; the worst | 7%; 42% | 9%; 49% | |
| a bare round trip on eight links: median; p99 | 9 to 40 ms; 20 to 123 | 2 to 7 ms; 7 to 27 | |
| the rack is retired | **18.6 s** | **9.6 s** | about 1.5 s |
| no copy is left to move | 12.1 s | 7.9 s | |
| a confirm before the drain: median; p99 | 80 ms; 1,745 | 22 ms; 150 | |
| the worst 5 s of p99, before the drain and in it, through staying nodes | 9.9 s; 18.9 s | 197 ms; 253 ms | |
| a delivery's p99 before the drain | 29 s | 129 ms | |
| confirmed; lost, reordered or nacked | 33 million; none | 7.3 million; none | |
| declaring, which here only the load did | 106 s | 118 s | |

| rate | phase | nodes | half | 90% | last | up to the 90%: cores of 8 | MB/s sent | moves waited for the scheduler | for their steps | no move to lead |
|---|---|---|---|---|---|---|---|---|---|---|
| 500,000 | lead 2.1 million changes | 45 | 4.3 s | 10.7 | 18.3 | 2.5 | 48 | 21% | 24% | 55% |
| | receive | 14 | 7.9 | 8.2 | 17.7 | 2.3 | 62 | 0% | 10% | 90% |
| | erase | 6 | 11.0 | 18.2 | 18.2 | 1.6 | 18 | 16% | 8% | 76% |
| 100,000 | lead 2.1 million changes | 44 | 3.3 | 7.7 | 9.5 | 1.9 | 14 | 43% | 11% | 46% |
| | receive | 15 | 3.3 | 3.4 | 8.5 | 1.7 | 13 | 0% | 15% | 85% |
| | erase | 6 | 7.7 | 9.4 | 9.4 | 1.3 | 7 | 26% | 7% | 67% |

[Later runs](real-machines-for-v0.7.0.md) showed that the first two of these were wrong readings. What seemed to stand in the way then:

1. **The pace, still.** At a fifth of the rate the drain raised the p99 by only 1.3 times, so there was room. Leaders waited for their scheduler for 43% of the time.
2. **The hung newcomer.** Its share was blocked until the sixth or eighth second.
3. **The end.** After the last copy had moved, the drain went on for 1.6 s in one run and 6.4 s in the other. In the second, one move was still running, and 65 MiB were left to copy.
4. **The busiest queues, at the full rate.** The cluster now takes all 500,000 a second, where it took 445,000. The nodes' own p99 was 254 ms, but the lab's was 1.7 s, and deliveries fell 30 s behind.
   So a few publishers waited in their sockets, and a few consumers did not keep up. The busiest queue has 18,000 a second, and one consumer with a prefetch of 4,096. That was not traced.
5. **[The blackout](bugs/new-metadata-leaders-stall-after-a-large-blackout.md)** has had fixes since, and no second run.
