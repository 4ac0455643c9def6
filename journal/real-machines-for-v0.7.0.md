# Real machines, for v0.7.0

## The questions

One machine cannot answer these, since its nodes share cores, a disk and a loopback, and it cannot drop what was not synced.

1. [A million queues' blackout](bugs/new-metadata-leaders-stall-after-a-large-blackout.md) failed only at full size. Did its fixes work? If not, what does the metadata's leader do meanwhile?
2. Does a rack of the whole target go in 5 s, after the last work on [what stood in the way](where-the-time-goes.md)? Twice a pace has won on a smaller cluster and lost at full size.
3. Does `headline` end within 1.5 times a raw copy of its bytes, at twice the steady p99? That needs 48 disks and 48 links.
4. How long after its replacements start does a lost zone have three copies again? Twelve machines at the target's load for a node are enough for that.

## The whole target

The machines and the load are [those of the earlier runs](where-the-time-goes.md#the-machines): 56 of 8 cores with five cells, a million queues, 200,000 connections and 400 MiB of backlog, since a disk has 8 GiB. The clients had 2 to 4 cores each.
Two leavers and one newcomer were frozen as the drain began. Each row is one run. The p99 is that of the worst 5 s. In the drain it is for the staying nodes' clients, and includes the elections.

| build | a second | CPU withheld: median; worst | a bare round trip: median; p99 | done, s | the queues' copies have moved, s | median before, ms | p99 before; in the drain, ms | confirmed |
|---|---|---|---|---|---|---|---|---|
| `dfbe1503` | 100,000 | 18%; 63% | 9.8; 104 | 8.5 | 7.0 | 53 | 799; 2,277 | 15.1 million |
| `dd7f80f1`, traced | 100,000 | 20%; 59% | 3.9; 22 | 10.9 | 10.8 | | | no report |
| `824eba2a`, traced | 100,000 | 15%; 62% | 3.6; 35 | 11.9 | 11.1 | 46 | 7,700; 3,883 | 11.3 million |
| `192ef800` | 500,000 | 9%; 54% | 6.4; 18 | **10.1** | 7.3 | 79 | 6,849; 1,802 | 31.8 million |
| `192ef800` | 100,000 | 12%; 60% | 3.2; 22 | **6.8** | 5.5 | 28 | 514; 430 | 15.8 million |

No run with a report lost or reordered a message. **Only the first row's end was verified on every node.** The others are what `drover drain` said: the lab's listing takes over a minute, and we cut it short to save machine time.
After the last run's blackout, status showed a million converged queues.

**The target of 5 s is missed, by 1.4 and 2 times, and so is every target for the p99.** The earlier figures were 9.6 and 18.6 s, on other hosts.

- We had blamed the pace. [The second row's trace](the-end-of-a-drain.md) showed that the metadata's leader was behind with the seats' reports. The last two rows have that cure, and no run separates its parts.
- The last 1.3 to 2.8 s now go to the metadata's own copy, of 65 MiB, which leaves a leaver.
- At the full rate the busiest queues no longer fall 30 s behind: the p99 of deliveries was 8 s before the drain, and 1.8 s in it. [Their door](busy-queues-at-a-distance.md) had narrowed for 20 s and more on two nodes, and for over a second on two more.
- The steady p99 of the worst 5 s was worse before the drain than in it, in the last three runs. That window begins 10 s after the load, so it may hold the start's backlog. It was not traced.
- Declaring took 139, about 160, over 300, 97 and 108 s. In the third run the host withheld 61% of the metadata leader's CPU.

### A blackout

After the drain, the frozen nodes were thawed, and every machine lost its power and what it had not synced. The load was 100,000 a second.

| build | nacks | leaders of the metadata | what publishers saw |
|---|---|---|---|
| `dfbe1503` | 697,000 | 7 | stalls of up to 95 s |
| `dd7f80f1`, traced | | 8 | no recovery in two minutes |
| `824eba2a`, traced | 0 | 3 | stalls of up to 34 s |
| `192ef800` | 0 | 1 | Publishes were taken from 4 s after the start, and waited up to 9.2 s. The median was back to normal after 13 s, and the p99 after 15 s. The longest stall was 16.9 s, the outage included. |

So the first fixes had not worked, and the next one made it worse: a leader that stayed in office took ever more reports. [A window for reports](a-window-for-reports.md) ended that. The target of 3 s is missed.
The last two runs let leases wait 25 s, [which the release does not](bugs/new-metadata-leaders-stall-after-a-large-blackout.md). In the last, two nodes refused 330 reconnections at their limit of 10,000.

## The headline

There were 48 machines of 2 cores in six racks, and five for the clients. The load was `headline`'s, with a prefetch of 4,096 and the 25 GB on 1,714 queues, so that all clients had a share.
Two leavers were killed and one staying node was frozen. "Done" is for the queues with a majority, verified on every node. The p99 is that of the worst 5 s, and in the drain only for queues with a leader, through staying nodes. The rows ran in this order.

| build | done, s | GB fetched | p99 before; in the drain, ms | CPU withheld: median; worst | a bare round trip's p99, ms |
|---|---|---|---|---|---|
| `54b402c8` | 29.8 | 16.7 | 1,696; 2,032 | 14%; 55% | 15 |
| v0.5.0 | 51.4 | 14.0 | 651; 5,669 | 13%; 58% | 17 |
| `54b402c8` | 29.0 | 13.5 | 639; 453 | 15%; 44% | 21 |
| v0.5.0 | 71.0 | 15.5 | 301; 2,851 | 11%; 39% | 26 |
| `54b402c8` | 51.9 | 12.9 | 7,995; 10,682 | 12%; 58% | 14 |
| v0.5.0 | 25.4 | 13.6 | 561; 1,171 | 11%; 39% | 16 |

A raw copy of the first row's 16.7 GB, from the eight leavers to the same receivers, took 13.9 s. It ran once, without load, TLS or checksums.

**The answer is no: 2.1 to 3.7 times that copy, where 1.5 was asked.** The median is 29.8 s against 51.4, but the ranges overlap, and v0.5.0 had the best run.

- The p99 stayed within twice the steady one in all three runs, and in none of v0.5.0's. But **the steady p99 was worse than v0.5.0's in each pair,** so that ratio does not count as met. It was not traced.
  In the fifth row the lab itself was 8 s late.
- Nine tenths of the receivers were done after 16 to 21 s. The rest of the time went to the last one or two.
- No run lost or reordered a message, of 28 to 31 million each. Only queues without a majority had nacks.

An earlier run of `8bc5ace1` had three zones by my mistake, so that eight nodes took nearly everything. It needed 20.9 s for 12.3 GB, on calmer hosts.

## A zone is replaced

[Twelve machines](twelve-machines.md) had 250,000 queues, 48,000 connections, 120,000 messages a second and 8 GB of backlog. One zone of four was frozen, and four new machines started 10 s later. This is one run of `13c19b4a`, with 8% of the median node's CPU withheld.

Every queue had three copies **36.5 s** after they started, as verified on every node. Each took 2.3 GB. The target is 180 s for about 60 GB a node, which at this rate would take about 15 minutes, so this does not show that it is met.
About 85% of the bytes went in 12 s, at about 180 MB/s for each newcomer. The last 18 s went to twenty queues, and the last receiver was one machine.

Nothing was lost of 19.5 million. The staying nodes' p99 reached 5.8 s, while the frozen zone's 16,000 clients reconnected among the moves and the metadata changed its leader.

## What I wasted

These runs took about 590 core-hours. One whole cluster ran without load, since I had removed a flag that another one needed, and had queued every later step without looking.
One declare was cut off by my own time limit at 97%, and was repeated. In the first run all 41 clients listed the million queues at once, which took the metadata's leader to 10 GiB.
