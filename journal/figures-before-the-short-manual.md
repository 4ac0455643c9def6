# The figures as they stood before the manual was shortened

This was docs/performance.md until [the manual was rewritten](the-manual.md). Most of its series are from before idle queues moved in bulk, so [that page](../docs/performance.md) now keeps only the latest of each.

## Method

Unless a section says otherwise, all nodes and clients run on one virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, which runs nothing else.
Every queue has three copies, bodies are 1 KiB, and a message is synced on two disks before it is confirmed. [The lab](../docs/internals/lab.md) checks every message, and no run below had a violation unless its section says so.

A cell lists every run of one series, in order. "p99" is the 99th percentile of the time until a publish is confirmed. For an event, it is that of the worst 5 s, on connections to nodes that stay and for queues that have a leader.
"Steady" is the same figure before the event. CPU and resident memory are those of all nodes together.

    make build
    bin/drover-lab run scenarios/drain-rack.yaml --set steady=5s --set settle=0s

The other scenarios run in the same way. [The journal](figures-after-the-release.md#with-convoys-and-sliced-writes) has the commits of the next sections, and the first release's runs beside them. On a busy host the p99 has reached 48 ms at 12,000 queues, and 598 ms at 100,000.

## Moving a rack

48 nodes in six racks carry 12,000 messages a second over 12,000 queues, of which a few are far busier than the rest. The last row has 100,000 queues.
The target for each p99 is 1.5 times steady. Targets are for the worst run, and **every row misses both of its targets.**

| scenario | done, s | target, s | p99, ms | steady p99, ms |
|---|---|---|---|---|
| `drain-rack` | 2.8, 2.5, 2.4 | 1.5 | 18.0, 16.1, 15.7 | 9.9, 9.4, 9.9 |
| `drain-rack-dead`, for queues with a majority, one queue at a time | 3.6, 2.6, 2.4 | 1.5 | 15.7, 19.7, 15.3 | 9.3, 15.6, 10.0 |
| `add-rack`, one queue at a time | 4.6, 2.7, 3.1 | 1.5 | 14.8, 18.8, 15.2 | 9.0, 11.3, 9.7 |
| `100k-drain-rack` | 5.6, 5.2, 6.2 | 4 | 86, 121, 70 | 14.0, 13.9, 14.8 |

Moving one queue at a time, all nodes took 4.2 to 4.9 GiB in a move of 12,000 queues, and 12 GiB in one of 100,000.
Declaring the 100,000 queues takes 8.7, 8.2 and 8.8 s. Ten seconds later, before they have fallen asleep, the cluster uses 0.80 to 0.85 cores, and 12 to 13 KB for each copy.
The targets are one core and 3 KB with a million queues. The second is **missed**, since even a sleeping copy has [about 4.8 KB of heap](cheap-moves.md#what-limits-each-target).

## A million queues

`scenarios/million.yaml` has a million queues with a binding each, on 48 nodes. A tenth have a consumer, a tenth hold messages, and 10,000 share 12,000 messages a second.
There were three runs, and **none was both whole and on a quiet host.** The lab checked the messages only of the third, and lost none of them. In that run the host withheld 37% of the CPU,
and the drain outlasted the 90 s that we had allowed, which the lab counts as a violation. [The journal](a-million-on-real-processes.md) says what limits each figure.

| what | result | target | |
|---|---|---|---|
| Declaring them on 256 connections | 264 s | 120 s | **missed** |
| Importing them (`--set imported=true`) | 153, 150 s | 120 s | **missed** |
| Retiring a rack of eight nodes, two of which have fallen silent | 27.3 s; 110 s on the starved host | 20 s | **missed** |
| Its p99, on the starved host only | 13,800 ms, against a steady 900 | twice steady | **missed** |
| Idle, soon after the import: all nodes together; resident memory for a copy | 1.6 cores; 14.7 KB | 1 core; 3 KB | **missed** |
| The metadata leader's CPU for a page of queues; for the middle page; for the overview, in one process on another machine | 0.24; 0.96; 0.13 s | 1 s each | not shown on a cluster |
| From killing the metadata's leader in a drain until status answers | 4.0 s | 2 s | **missed** |

## Backlogs

One of three machines is replaced, beside 4,000 messages a second. Each node has three cores of its own (`--set own_cores=3`), and its files are in memory. "Checked" is a synced copy of as much, with TLS and checksums.
The target is twice the steady p99, and **small backlogs miss it.** The journal has the other targets and the misses, for [deep queues](bytes-off-the-confirm-path.md#results) and for [small ones](small-backlogs.md#results).

| scenario | done, s | v0.5.0, s | checked, s | p99 over the steady one |
|---|---|---|---|---|
| `replace-deep-dead`, 4 GB | 5.6, 4.4, 4.6 | 11.8, 7.4, 6.7 | 3.2, 3.3, 3.2 | 1.9, 1.6, 1.6 |
| `replace-shallow`, 20,000 queues of 100 KB | 5.0 | 23.0 | 1.7 | 3.4 |
| the same with 8,000 of 256 KB | 5.8 | 26.4 | 1.8 | 3.9 |
| the same with 2,000 of 1 MB | 3.5 | 7.3 | 2.0 | 3.5 |

The rest of this section is from before blocks had a lane of their own. The drains' cluster holds a backlog, of which a little over half moves. It is 6 GB unless the row says 3, and the largest queue has a sixth of it. "Raw" is a plain synced copy of as much, later in the same run. **Every row misses its targets:**
2 s plus twice raw at twice the steady p99, or 1 s plus 1.3 times raw without traffic. The 48 logs keep the one disk 90% busy before the drain begins. [The journal](one-rate-for-bytes.md#what-limits-it) says what else is known.

| scenario | done, s | raw, s | p99, ms | steady p99, ms |
|---|---|---|---|---|
| `drain-rack-backlog`, 3 GB | 7.9, 6.1, 6.1 | 0.72, 0.77, 0.86 | 35, 29, 26 | 15.2, 12.7, 12.0 |
| `drain-backlog-idle`, 3 GB | 3.3, 3.1, 3.3 | 0.80, 0.77, 0.72 | | |
| `drain-rack-backlog`, while the host withheld a tenth of the CPU | 10.5 | 1.6 | 72 | 17 |
| `drain-backlog-idle`, with `--set backlog.size=64KiB` | 10.9 | 1.8 | | |
| `drain-backlog-large-bodies` | 13.0 | 1.5 | 194 | 29 |
| `drain-backlog-consumed` | 11.9 | 1.5 | 383 | 23 |

The next rows time the other queues of six nodes. Each is one run, from shortly before the last changes to [how bulk work shares the disk](sharing-a-disk.md).

| scenario | p99, ms | steady p99, ms | target | |
|---|---|---|---|---|
| `deep-consume`, with `--set backlog.bytes=2GB` | 9.9 | 6.0 | twice steady | met in that run |
| `spill-storm` | 40 | 3.4 | 4 times | **missed** |
| the same with `--set events.0.spread=true` | 10.4 | 3.6 | twice | **missed** |
| `large-beside-small`, with `--set events.1.share=0.6` | 27 | 6.9 | twice | **missed** |

`drain-backlog-small-queues` has not been run at its full size.

## Throughput and CPU

Three nodes take messages as fast as they can, with 1,024 unconfirmed on each publishing connection. Deliveries keep up with confirms. Ratios are of medians, against the first release.

| scenario | figure | runs | ratio | target | |
|---|---|---|---|---|---|
| `saturate-1000-queues` | thousands of messages a second | 424, 407, 401 | 2.55 | 2.5 | met |
| | CPU for a message, µs | 50, 52, 54 | 1.5 | 0.6 | **missed** |
| | p99, ms | 100, 104, 115 | | | |
| | memory, MiB, in an earlier series | 2,631, 2,483, 2,494 | 1.8 | | |
| `saturate-1-queue` | thousands of messages a second | 287, 270, 274 | 0.99 | 1.2 | **missed** |
| | CPU for a message, µs | 20, 21, 21 | 1.0 | 0.6 | **missed** |
| | p99, ms | 38, 38, 56 | | | |
| | memory, MiB, in an earlier series | 1,376, 1,474, 1,504 | 1.0 | | |
| the 48 nodes of `drain-rack`, while steady | CPU for a message, µs | 1,086, 1,082, 1,029 | 0.85 | 0.6 | **missed** |

These ran on three nodes at slightly earlier commits, on a host that was busy at times.

| figure | runs | ratio | target | |
|---|---|---|---|---|
| [100 B bodies](cells.md#what-it-gains), 1,000 queues: thousands a second | 635, 607, 557 | 2.4 | 4 | **missed** |
| [10,000 uneven queues](saturated-cpu.md#method): thousands delivered a second, of 190 offered | 0.6 and 79 on a starved host; 191 | | 4 | not shown |
| [Ten queues at 500 a second](saturated-cpu.md#method): the median confirm, ms | 1.66, 2.19, 2.02 | 0.81 | 0.75 | **missed** |
| [Nodes of two cores](saturated-cpu.md#method), 1,000 queues: thousands a second | 88, 88, 104 | 0.96 | 1 | within the noise |
| [100 KiB bodies](bodies-by-reference.md), 12 queues: thousands a second | 5.3, 3.6, 5.1 | 1.3 | 1.7 | **missed** |

## AMQP 1.0 and work queues

Ratios are against a plain queue over AMQP 0-9-1, in the same series.

| figure | runs | ratio | target | |
|---|---|---|---|---|
| [AMQP 1.0](amqp-1-0.md#rates) (`--set protocol=amqp10`), one queue: thousands a second | 246, 257, 258 | 0.93 | 0.8 | met |
| The same with 1,000 queues | 372, 386, 351 | 0.95 | 0.8 | met |
| [Delayed retry](delayed-retry.md) (`saturate-retries`) | | 0.92 | 0.7 | met |
| [A million IDs](deduplication.md) (`saturate-ids`): thousands a second | 217, the median of three | 0.76 | 0.7 | met |
| [A million keys](order-by-key.md) (`saturate-keys`) | | 0.60 | 0.7 | **missed** |

A move sends a queue's IDs with it. `drain-ids` takes 3.1 s at a p99 of 62 ms, and 2.0 s at 23 ms without IDs.
In `BenchmarkCommits`, three nodes commit about 400 jobs a second for one worker, 7,500 for 64, and 62,000 for 16 with 100 jobs in each transaction. That was timed without [expected messages](../docs/internals/work-queues.md#while-the-messages-are-on-their-way).

## Scale and faults

Each of these was measured when its mechanism was built, and not again with the figures above. The link gives the method.

| what | result | target | |
|---|---|---|---|
| [CPU to move an idle copy](convoys.md) | 0.36 ms, one run | 0.25 ms | **missed** |
| Three nodes hold 62,500 copies each, and one falls silent: the longest stall (`dense-lose-node`) | 1.45, 1.38, 1.40 s | 1.5 s | met |
| All three are killed and restarted: every queue in use confirms (`dense-restart`) | 6.9, 6.1, 7.0 s | 5 s for one node | not shown |
| [A node loses 20% of its packets](sick-links.md): the longest wait for a confirm, on an overloaded machine | 0.9 to 1.6 s in twelve runs; 1.8 and 4.0 s in two longer ones | | |
| [One zone of three falls silent](losing-a-zone.md): the longest stall (`lose-zone`), on four busy cores | 1.0 to 1.4 s, one run at each of four settings | 3 s | met |
| [One connection bursts to 3,000 queues](bounded-turns.md): the others' p99 (`burst`) | 53 ms, or 22 ms through a fanout; one run each | 20 ms | **missed** |
| [Three nodes of 62,500 copies lose power](a-million-on-real-processes.md): every queue in use confirms (`dense-power-cut`), on four busy cores | 48.9, 49.3 s | 5 s | **missed** |
| [A dead node of four is replaced near saturation](saturated-cpu.md#method): the p99 before and meanwhile (`replace-busy`) | 63 and 78 ms, in the one quiet run of three | 20 and 40 ms | **missed** |

One target has no measurement: serving 10,000 connections on each node at twice the p99 of 100.

## Backup and restore

`compare/backup.sh` backs up 5 GB from three nodes on one quiet 32-core machine, while 1,000 queues confirm 10,000 messages a second. Each row has three runs, made in turn.
The target is half the speed of a raw copy, at twice the steady p99. These runs had no [pacing](../docs/internals/scheduler.md#classes) of the backup's reads, and [held no queue](../docs/internals/promises.md#backups). So a backup under load may be slower, and its p99 higher.

| what | seconds | confirm p99 (ms) | |
|---|---|---|---|
| Steady | | 6.9, 5.7, 6.8 | |
| A raw TCP copy, to memory | 2.9, 2.8, 2.9 | 8.5, 7.3, 7.4 | |
| A backup to memory, with `--also` for the other nodes | 4.3, 4.5, 4.3 | 11.4, 11.3, 10.8 | met |
| The same through one node | 6.0, 6.2, 6.5 | 10.6, 10.0, 10.1 | speed **missed**, at 0.45 to 0.49 |
| A raw copy to the nodes' own disk | 10.1, 2.8, 2.8 | 1,163, 245, 500 | |
| A backup to that disk, through one node | 6.6, 6.0, 5.9 | 36, 21, 15 | **missed** |

In one run each, an incremental backup straight afterwards took 0.3 s, a verify from the page cache 0.8 s, and a restore of the 4.9 million messages into a new cluster 23 s. No speed was measured with a bucket.

## Separate machines

These ran on virtual machines whose hosts withheld up to 41% of their CPU, joined by a tunnel in user space. A raw synced copy between two of them ran at 225 MB/s.
Each row is one run, and none lost a message. [The journal](separate-machines.md) has their commits and conditions, and [the lab's page](../docs/internals/lab.md#from-several-machines) has the commands.

The first row has 48 nodes of 2 cores. The others have twelve nodes of 8 cores in three zones, with 250,000 queues, 125,000 messages a second and 48,000 connections.

| what | done, s | p99, ms | steady p99, ms | the network's p99, ms | |
|---|---|---|---|---|---|
| `headline`: a rack is retired under 60,000 messages a second, with 25 GB of backlog, two nodes dead and one frozen | 15.8 | 371 | 185 | 15.0 | **missed**: 15 s, at 1.5 times steady |
| A rack of two is replaced, with one cell on each node | 40 | 295 in the first 30 s | 406 | 10.6 | |
| The same with five cells, and one starved machine | 19.9 | 2,114 | 6,881 | 13.5 | |
| A zone is cut off and replaced | 40.3 | | 358 | 8.9 | Confirms resume in 1.6 s, and stall for 4.6 s when its clients reconnect. |
| All machines lose power in a drain | 56.8 | | | | The longest stall is 36.8 s. The lab's check of convergence failed at its limit of 100 s, and passed a minute later. |

Before the first release, [100 of 1,000 nodes were retired](figures-before-the-release.md) in 26.5 s, against a target of 10 s. That has not been repeated.

## RabbitMQ and NATS JetStream

Each broker kept three copies and synced before it confirmed, and RabbitMQ used quorum queues. [RabbitMQ 4.2.5](beside-rabbitmq-4-2.md) ran for 4 s, with the best of the windows 16, 128 and 1,024, which was the last.
Drover ran in turn with it on a host that was busy at times, and reached 267,000 and 350,000 messages a second.
[RabbitMQ 4.0.5 and NATS 2.15.3](figures-before-the-release.md#beside-rabbitmq-and-nats-jetstream) ran for 6 s in another series. We do not know why 4.0.5 did better.
NATS had `sync_interval: always`, which is not its default or what it is built for.

| the median of three runs | | messages a second | p99, ms | CPU for a message, µs | memory, MiB |
|---|---|---|---|---|---|
| `saturate-1-queue` | RabbitMQ 4.2.5 | 22,700 | 391 | 242 | 679 |
| | RabbitMQ 4.0.5 | 37,000 | 243 | 168 | 1,739 |
| | NATS | 8,400 | 1,268 | 476 | 285 |
| `saturate-1000-queues` | RabbitMQ 4.2.5 | 6,900 | 4,424 | 1,286 | 1,666 |
| | RabbitMQ 4.0.5 | 14,300 | 2,294 | 1,409 | 2,314 |
| | NATS | 3,900 | 6,938 | 3,669 | 2,546 |

`compare/drain.yaml` retires 2 of 12 nodes, with 3,000 queues and 3,000 messages a second. RabbitMQ 4.0.5 ran on a busy host. Two runs of 4.2.5 did not end within our limits of 120 and 200 s, perhaps because our script grows queues on all nodes at once.

| | Drover, median (worst) of three | RabbitMQ 4.0.5, two runs; a third timed out |
|---|---|---|
| done, s | 2.0 (2.1) | 34, 55 |
| p99, ms | 7.8 (8.5) | 61, 108 |
| longest stall, ms | 23 (23) | 5,413, 6,075 |

RabbitMQ has done better with another load program: 42,000 confirms a second on one queue, and that drain in 24 s at a p99 of 7 to 11 ms.
To repeat the comparison with 4.2.5, run this as root on Debian, with Go, Python 3, `micromamba` and `iproute2`:

    compare/install.sh
    for run in 1 2 3; do STEADY_S=4 RABBIT_WINDOWS="16 128 1024" compare/run.py drover-saturate rabbitmq-saturate nats-saturate; done
    for run in 1 2 3; do compare/run.py drover-drain rabbitmq-drain; done
