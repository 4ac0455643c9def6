# Figures from before v0.7.0

This was the page on performance at `a6107a8c`. Its figures are of builds between v0.4.0 and v0.7.0, and the code that they measure has changed since. [Those of the release](figures-of-v0.7.0.md) replace them.

## Method

Unless a section says otherwise, all nodes and clients run on one virtual machine with 32 AMD EPYC cores, 128 GiB and one disk.
Every queue has three copies, bodies are 1 KiB, and a message is synced on two disks before it is confirmed. [The load program](../docs/internals/lab.md) checks every message.

A cell lists every run of a series. "p99" is the 99th percentile of the time until a confirm, in the worst five seconds. In a drain it covers the clients of nodes that stay, and queues that have a leader.
Each name in the tables is a scenario, which runs like this:

    make build
    bin/drover-lab run scenarios/100k-drain-rack.yaml --set steady=5s --set settle=0s

## Retiring a rack

48 nodes in six racks carry 12,000 messages a second, and a few queues are far busier than the rest. The host was calm, and the second row had `--set idle=3s`.
The targets are 1.5 s, and a p99 of at most 1.5 times that before the drain.

| Scenario | Done, s | p99 in the drain, ms | p99 before, ms |
|---|---|---|---|
| `drain-rack`: 12,000 queues | 1.6 | 21 | 10 |
| `100k-drain-rack`: 100,000 queues | 4.9, 4.3, 4.4 | 101, 95, 87 | 14, 17, 15 |
| `drain-rack-dead`: 12,000 queues and dead nodes, for queues with a majority | 2.5 | 17 | 11 |

An idle copy takes 1.4 to 3.4 KB of resident memory, [depending on how many a node has](births.md). The target is 1 KB.

## A million queues

This ran on 56 virtual machines of 8 cores, with 200,000 connections and 400 MiB of backlog. A rack of eight nodes was replaced while two of them and one new node were frozen.
Each row is one run, on hosts that withheld 7 to 9% of the median node's CPU, and whose network has a p99 of 7 to 120 ms by itself. The targets are 5 s, and a p99 of 15 ms before and 30 ms in the drain. [The journal](where-the-time-goes.md) has the method.

| Messages a second | Done, s | p99 in the drain, ms | p99 before, ms |
|---|---|---|---|
| 500,000 | 18.6 | 18,900 | 9,900 |
| 100,000 | 9.6 | 253 | 197 |

At the full rate the median was 80 ms, but some publishers and consumers fell seconds behind.

With 48 nodes on one host of 32 cores, a million queues took 75 and 81 s to import, and 133 s to declare. After a power cut, those in use confirmed within 5.4 and 6.2 s.
The targets are 30, 90 and 5 s, and [the journal](births.md#with-a-million) says what stands in the way.

## Backlogs

One of three machines is replaced beside 4,000 messages a second. Each node has three cores of its own (`--set own_cores=3`), and its files are in memory.
"Plain copy" is a synced copy of as many bytes, with TLS and checksums. The target is twice the p99 before, and [not every row meets it](pace-of-backlogs.md#results).

| Scenario | Done, s | Plain copy, s | p99, as a multiple of that before |
|---|---|---|---|
| `replace-deep`: 4 GB | 4.0, 3.7, 4.0 | 2.8 to 3.7 | 2.1, 2.3, 2.0 |
| `replace-deep-dead`: 4 GB | 3.3, 3.8, 4.2 | 2.8 to 3.7 | 1.7, 1.8, 1.8 |
| `replace-shallow`: 20,000 queues of 100 KB | 8.2 | 1.7 | 1.9 |
| The same with 8,000 of 256 KB | 4.4 | 1.8 | 5.4 |
| The same with 2,000 of 1 MB | 3.6 | 2.0 | 3.4 |

## Beside RabbitMQ and NATS JetStream

Three nodes take messages as fast as they can. Each broker keeps three copies and syncs before it confirms, which is not what NATS is built for. RabbitMQ uses quorum queues.
These are medians of three runs, from [separate series](figures-before-the-short-manual.md#rabbitmq-and-nats-jetstream). When it ran in turn with RabbitMQ 4.2.5 on a busier host, Drover reached 267,000 and 350,000.

| Scenario | Broker | Messages a second | p99, ms | CPU for a message, µs | Memory, MiB |
|---|---|---|---|---|---|
| `saturate-1-queue` | Drover | 274,000 | 38 | 21 | 1,474 |
| | RabbitMQ 4.2.5 | 22,700 | 391 | 242 | 679 |
| | RabbitMQ 4.0.5 | 37,000 | 243 | 168 | 1,739 |
| | NATS 2.15.3 | 8,400 | 1,268 | 476 | 285 |
| `saturate-1000-queues` | Drover | 407,000 | 104 | 52 | 2,494 |
| | RabbitMQ 4.2.5 | 6,900 | 4,424 | 1,286 | 1,666 |
| | RabbitMQ 4.0.5 | 14,300 | 2,294 | 1,409 | 2,314 |
| | NATS 2.15.3 | 3,900 | 6,938 | 3,669 | 2,546 |

`compare/drain.yaml` retires 2 of 12 nodes, with 3,000 queues and 3,000 messages a second. Drover took 2.0 s at a p99 of 7.8 ms.
RabbitMQ 4.0.5 took 34 and 55 s on a busy host, at 61 and 108 ms, and a third run timed out. Two runs of 4.2.5 did not end within 120 and 200 s, perhaps because of our script.
With another load program, RabbitMQ has done better: 42,000 confirms a second on one queue, and that drain in 24 s at a p99 of 7 to 11 ms.

To repeat the comparison, run this as root on Debian, with Go, Python 3, `micromamba` and `iproute2`:

    compare/install.sh
    for run in 1 2 3; do STEADY_S=4 RABBIT_WINDOWS="16 128 1024" compare/run.py drover-saturate rabbitmq-saturate nats-saturate; done
    for run in 1 2 3; do compare/run.py drover-drain rabbitmq-drain; done

## MQTT

The devices have persistent sessions and share one user, and commands have QoS 1 and 256 bytes. The lab and all nodes ran on one 32-core virtual machine, whose host withheld much CPU from some runs.
No run lost or reordered an acknowledged command. [The journal](mqtt.md#figures) has the conditions of each.

| What | Each run | Target |
|---|---|---|
| A rack of 3 nodes of 12 is retired, one of them dead, with 200,000 sessions, 19,000 of them connected, and 2,000 commands a second | 4.0 and 2.4 s, with a PUBACK p99 of 274 and 139 ms. A third run was cut off after 110 s without a result. | 5 s |
| Commands a second, to 1,000 devices on three nodes | 34,000, 100,000 and 105,000. RabbitMQ 4.2.5 with quorum queues: 4,900, 5,100 and 3,600 | 3 times RabbitMQ's |
| Those sessions enrolled a second | 1,055, 1,940 and 1,471. RabbitMQ: 346, 338 and 202 | the same |
| Live memory for an offline session, with its three copies | 5.2 KB, and 10.6 KB resident | 5 KB, missed |
| Live memory for its connection, without TLS | 20 and 22 KB | 20 KB, missed |

    bin/drover-lab mqtt --nodes 12 --racks 4 --sessions 200000 --connected 19000 --retire-rack
    STEADY_S=5 compare/run.py drover-mqtt rabbitmq-mqtt

## Features and faults

Each of these was measured when it was built. [The journal](figures-before-the-short-manual.md) has their runs and conditions, and other scenarios.

| What | Result |
|---|---|
| AMQP 1.0 (`--set protocol=amqp10`) | 93 to 95% of the rate of AMQP 0-9-1 |
| Delayed retry (`saturate-retries`) | 92% of a plain queue's rate |
| De-duplication with a million IDs (`saturate-ids`) | 76%. The IDs also slow a drain, from 2.0 to 3.1 s, and raise its p99 from 23 to 62 ms. |
| A million keys (`saturate-keys`) | 60% |
| Single messages to 20,000 uneven queues, at 10,000 a second (`cell`) | The p99 is 30 to 34 ms with files in memory, and a message takes about 300 µs of CPU. The targets are 15 ms and 190 µs. [Garbage collections cause most of that p99.](tail-of-a-message.md) |
| One message to 50,000 idle queues (`broadcast`) | It takes 4.6 to 6.1 s, and other clients' p99 is 54 to 129 ms meanwhile. |
| One of three nodes falls silent, with 62,500 copies each (`dense-lose-node`) | Queues stall for up to 1.45 s. |
| One zone of three falls silent (`lose-zone`) | Queues stall for up to 1.4 s. On separate, busy machines they stalled for another 4.6 s when its clients reconnected. |
| A backup of 5 GB under load, to memory (`compare/backup.sh`) | It took 4.3 to 4.5 s before backups gave way to clients, and may now be slower. A restore of its 4.9 million messages takes 23 s. |
