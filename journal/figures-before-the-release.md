# The figures that were published around the first release

**This is history.** These two pages stood in `docs/`, and only their links have changed. "Today" and "now" mean the commits that are named with them; the first table is of `049204c`.
The present figures are in [performance.md](../docs/performance.md).

## Performance

On 48 machines a rack is retired in 14 to 20 s, where `5234f1b` takes 32 to 47, and clients wait less meanwhile. **On one machine a drain is twice as quick as it was, but its p99 is worse.
The targets for p99 are mostly missed, and so is half the CPU for a message.**

Every queue has three copies, every message is synced before it is confirmed, and the lab checks each one. Loads are open loops with uneven traffic. No run below had a violation, and
every run that gave a verdict is listed. "p99" is confirm latency in the worst 5 s, on connections to staying nodes and for queues with a leader. "Steady" is the same figure before the event.
[lab.md](../docs/internals/lab.md) defines the rest.

The figures are from four commits of one day, in this order: `2a438c3`, `874fd54`, `54b7357` and `eee0fda`. Between them lie fixes for priorities, delays and defences, a cheaper encoding of records,
and, before the last, a change to how spills read. A few small fixes for faults followed, and were not timed.

The history of those four was squashed into `c0b141e`, so they cannot be checked out.

### Today, on one machine

These are 48 processes on a quiet machine of 32 cores, with 12,000 queues and 12,000 messages a second. [The journal](figures-after-the-release.md) has the commands, and the first release's figures beside these.
The later sections are from before that release.

| scenario, three runs each | done, s | p99, ms | steady p99, ms |
|---|---|---|---|
| `drain-rack` | 2.9, 3.0, 2.6 | 50, 64, 43 | 13, 17, 11 |
| `drain-rack-dead`, for queues with a majority | 3.6, 2.8, 3.4 | 45, 38, 38 | 16, 12, 11 |
| `add-rack` | 2.6, 2.7, 2.6 | 68, 81, 68 | 13, 12, 11 |

The target for each is 1.5 s at 1.5 times the steady p99, and all three miss it.

### What the fixes cost

Many [bugs](bugs/README.md) were fixed after those figures were taken. Two scenarios were then run again on one machine of 32 cores, three times for each commit, in turn.

| scenario | figure | `5234f1b` | `8a24d8d` | before the fixes, on another day |
|---|---|---|---|---|
| `drain-rack` | done, s | 7.9, 7.2, 5.4 | 2.9, 2.7, 2.6 | 3.2, 3.0, 3.1 |
| | p99, ms | 38, 23, 22 | 74, 71, 59 | 77, 70, 54 |
| | the largest node's memory, MiB | 155, 155, 162 | 345, 406, 350 | |
| `saturate-1-queue` | thousands a second | 193, 241, 243 | 229, 247, 240 | 240, 234, 243 |

They were run in the same way after the later fixes, on another such machine:

| scenario | figure | `5234f1b` | `256d308` |
|---|---|---|---|
| `drain-rack` | done, s | 9.5, 4.2, 4.3 | 2.9, 3.2, 3.1 |
| | p99 in the drain, ms | 47, 27, 24 | 68, 64, 59 |
| | the largest node's memory, MiB | 145, 152, 166 | 379, 437, 365 |
| `saturate-1-queue` | thousands a second | 236, 241, 251 | 251, 255, 259 |

The first run of `5234f1b` waited for its host's processors. The faster drain, its higher p99 and its memory all came before the fixes.

The next fixes were measured against the commit before them:

| scenario | figure | `58260c3` | `ad4f32a` |
|---|---|---|---|
| `drain-rack` | done, s | 3.3, 3.0, 3.3 | 3.1, 3.2, 2.9 |
| | p99 in the drain, ms | 123, 65, 80 | 68, 84, 77 |
| | the longest stall of any client, ms | 234, 255, 187 | 151, 363, 1,963 |
| `saturate-1-queue` | millions confirmed in the run | 3.8, 3.9, 3.8 | 4.3, 3.8, 3.9 |

The stall of 2 s was that of a client of a node that was being drained. We did not trace it.

And the last ones:

| scenario | figure | `ca0f816` | `ac0a204` |
|---|---|---|---|
| `drain-rack` | done, s | 3.2, 3.1, 3.0 | 2.9, 3.0, 2.9 |
| | p99 in the drain, ms | 112, 66, 54 | 57, 67, 56 |
| | the longest stall of any client, ms | 3,209, 115, 95 | 96, 117, 119 |
| `saturate-1-queue` | thousands a second | 237, 246, 245 | 247, 246, 256 |

The stall of 3 s was again that of a client of a node that was being drained.

So the fixes cost these nothing that we can measure. Their price is in waits and refusals, in a second commit for each purge, delete and unbind, and in a commit before a consumer's close is answered. Each bug's entry has its own.

### 48 virtual machines of 2 cores

A round trip takes 2 ms at best, through a tunnel that runs on each machine's own cores. The hosts kept each machine waiting for 0.15 to 0.4 cores.
So most of the latency here is the network's.

**The headline** (`scenarios/headline.yaml`) retires a rack of 8 under 60,000 messages a second, with 25 GB of backlog. Two of its nodes are dead, and a third node is frozen.

![Confirm p99 through three drains](../docs/img/headline.svg)

| commit | rack retired, s | steady and drain p99, ms | delivery p99 before and in the drain, ms | converged after the thaw, s | the dry run said, s |
|---|---|---|---|---|---|
| `5234f1b` | 47.4 | 291, 594 | 281, 24,248 | 18.3 | 19 |
| `5234f1b` † | 31.7 | 257, 281 | 377, 336 | 8.7 | 22 |
| `5234f1b` † | 36.5 | 228, 453 | 162, 391 | 14.2 | 22 |
| `2a438c3` | 19.9 | 132, 430 | 134, 4,719 | 4.2 | 17 |
| `eee0fda` | 16.6 | 98, 205 | 130, 186 | 4.8 | 14 |
| `eee0fda` † | 13.8 | 121, 185 | 120, 157 | 23.1 | 17 |
| target | 20: met | 1.5 times: **missed** (3.3, 2.1, 1.53) | twice: met in two of three | 10: met in two of three | within 30%: met |

† One of five client machines had not filled its backlog in time, so the load was 52,000 a second. The last two rows are from other machines than the first four, so they did not alternate with the old commit.
Three more runs gave no verdict, because five machines were lost. The 23 s after a thaw were one last move, and the late deliveries at `2a438c3` were not traced.

| | `5234f1b` | now | target | |
|---|---|---|---|---|
| no backlog and no dead node: retired, s | 10.0, 9.4 | 3.5, 3.8, 3.7 | 4 | met |
| its p99 over steady | 1.3, 0.9 | 0.8, 1.3, 0.5 | 1.5 | met, but in the last run the steady figure was disturbed |
| steady p99 of the headline, ms | 291, 257, 228 | 132, 98, 121 | half | met by the medians |
| the same with no backlog | 153, 262 | 155, 199, 528 | | no gain |
| cores of a machine at that load | 1.29, 1.32 | 1.30, 1.32, 1.20 | half | **missed**: [why](fewer-packets.md) |
| `deep-rack` with 60 GB and two nodes dead, one run: retired, s; p99 over steady | 29; 3.3, on another day | 17.3; 2.8 | twice steady | **missed**. These disks cannot hold its 300 GB, and no raw copy was timed |

**Power loss.** Nine machines lost power together four times, twice within 2 s of the start of a drain, under 5,000 messages a second with 2 GB of backlog. None of 2,263,284 confirmed messages was lost.

### One machine

48 processes on 32 virtual AMD EPYC cores and one disk, with 12,000 queues and 12,000 messages a second. The two commits ran in turn.

| scenario | figure | `5234f1b` | `874fd54` | target | |
|---|---|---|---|---|---|
| `drain-rack` | done, s | 6.4, 5.2, 9.3 | 3.2, 3.0, 3.1 | 2 | **missed** |
| | p99, ms; steady is about 14 | 45, 25, 39 | 77, 70, 54 | 1.5 times steady | **missed**, and worse |
| at 3,000 a second | done, s | 13.6, 11.9, 12.1 | 3.1, 3.1, 3.2 | 2 | **missed** |
| | p99, ms | 15, 13, 20 | 29, 37, 30 | 1.5 times steady | **missed**, and worse |
| `drain-rack-dead` | done for queues with a majority, s | 5.9, 4.8, 5.9 | 3.6, 3.5, 3.1 | 2 | **missed** |
| | p99, ms | 32, 27, 45 | 60, 65, 45 | 1.5 times steady | **missed**, and worse |
| | longest stall with a majority, s | 0.87, 0.83, 0.86 | 1.04, 1.02, 1.01 | | worse |
| `add-rack` | done, s | 6.9, 5.9, 5.1 | 2.7, 2.8, 2.5 | 2 | **missed** |
| | p99, ms | 28, 28, 29 | 84, 81, 115 | 1.5 times steady | **missed**, and worse |
| no traffic | cores in all | 2.48, 2.36, 2.35 | 0.89, 0.87, 0.77 | 0.7 | **missed** |
| `saturate-1000-queues`, 3 nodes | thousands a second | 135, 140, 146 | 141, 138, 155 | 1.8 times | **missed** |
| `saturate-1-queue`, 3 nodes | thousands a second | 235, 238, 245 | 240, 234, 243 | 1.2 times | **missed** |

The tail of a drain is that of the metadata leader's clients, whose loop it fills. [Going more slowly](headline-tail.md#on-one-machine) hardly helps them.

These were run only at `54b7357`. The old figures are from another day.

| scenario | figure | `5234f1b` | now | target | |
|---|---|---|---|---|---|
| `100k-drain-rack` | done, s; p99 over steady | 42; 9 | 31, 28, 30; 25, 8, 19 | 10; 2 | **missed** |
| `drain-rack-backlog`, 6 GB | done, s; p99, ms | 11 to 19; 42 to 66 | 8.9, 11.6, 9.6; 168, 725, not read | 5; twice steady | **missed** |
| `busy-move`, on 2 cores | done, s; growth of a disk, MiB | unfinished; 3,600 | 7.5, 4.6, 4.1; 487, 398, 395 | 20; 556 | met |
| `busy-move-limited` | done, s | | 6.6 | it ends | met |
| `stale-return`, at `eee0fda` on a busy machine | whole, s, less twice a raw copy | never | 4.2 | 5 | met |
| `rotten-drain` | done, s | | 0.6 | it ends | met |
| `lose-node-paused` | longest stall with a majority, s | 0.85 | 0.88, 0.94, 0.86 | no worse | nearly |
| `spill-storm` | other queues' p99, ms; over steady | | 82, 112, 89; 20, 14, 20 | 2 | **missed** |
| `deep-consume`, 2 GB | other queues' p99, ms; over steady | 13 to 28; 2 to 5 | 43, 31, 34; 5.8, 4.0, 5.4 | 2 | **missed** |

Our limit of 110 s for a run ended `many-unacked`, and two runs of `drain-rack-backlog` after their drains. `stale-return` and `drain-rack-nearly-full` exited at once on the quiet machine, probably because it may not mount small disks.

### 1,000 nodes

| | `5234f1b`, on another day | now, one run each | target | |
|---|---|---|---|---|
| 250,000 queues on 100 machines of 8 cores, declared | | 47 s | | |
| 100 nodes retired, 10 of them dead, while clients were still connecting | | 14.3 s | | |
| the same under 100,000 messages a second | 20.6 s | 26.5 s | 10 s | **missed** |
| on 48 machines of 2 cores, after more declares than they can take | down after 2 min | status after 34 s, a new client served after 47 s | 30 s | **missed** |

The run under load says little about latency. The hosts kept each machine waiting for over a core, and the client machine with the busiest publishers was itself 5 s late.
Its p99 was 4.3 s, and the other four machines' 0.2 to 1.4 s. Some deliveries came 29 s late, 68,863 publishes were nacked in the warm-up, and the metadata leader twice lost touch with many nodes. None of that was traced.

### Beside RabbitMQ

That was [measured at earlier commits](#beside-rabbitmq-and-nats-jetstream), and has not been repeated. The journal has the other earlier figures, for
[one machine](figures-one-machine.md), [deep backlogs](figures-backlogs.md) and [many machines](figures-many-machines.md).

### To repeat it

    git worktree add ../before 5234f1b && make -C ../before build && make build
    for run in 1 2 3; do for tree in ../before .; do (
        cd $tree && bin/drover-lab run scenarios/drain-rack.yaml --set steady=5s --set settle=0s
    ) done; done

The other scenarios are run in the same way. For separate machines, see [the lab](../docs/internals/lab.md#from-several-machines) and [the commands for each machine](figures-many-machines.md#to-repeat-it).

## Beside RabbitMQ and NATS JetStream

Three brokers on one otherwise idle virtual machine (32 AMD EPYC cores, 128 GiB, one disk), in turn, three
times each. A 4 KiB append and sync took 0.16 to 0.26 ms. All keep three copies, sync before they
confirm, and carry 1 KiB random bodies that are acknowledged singly. Clients share the machine.

| | version | settings |
|---|---|---|
| Drover | `b691ee7` | the defaults, so TLS between nodes |
| RabbitMQ | Debian's 4.0.5-6+deb13u2, Erlang 27.3.4.1 | quorum queues, balanced leaders, 8 schedulers a node, no busy waiting, no plugins, no TLS |
| NATS | server 2.15.3, nats.go 1.56.0 | file storage, `sync_interval: always`, work-queue streams, pull consumers, no limit on pending acks, no TLS |

### Three nodes, saturated

A closed loop, measured for 6 s after 2 s of warming up. The rate is the lower of confirms and
deliveries. Latency is mostly the wait in a full window, so it mirrors the rate. CPU and memory are the three brokers
together. Each cell is the **median (worst)**.

One queue, 6 publishers with 1,024 unconfirmed messages each, and 6 consumers:

| | messages a second | confirm p99, ms | CPU per message, µs | memory, MiB | Drover's rate over it |
|---|---|---|---|---|---|
| Drover | 238,200 (224,500) | 48 (52) | 25 (27) | 1,299 (1,446) | |
| RabbitMQ | 37,000 (34,000) | 243 (250) | 168 (182) | 1,739 (1,808) | 6.4 |
| NATS | 8,400 (5,200) | 1,268 (1,430) | 476 (612) | 285 (309) | 28.4 |

1,000 evenly loaded queues, 24 publishers with 1,024 unconfirmed messages each, and a consumer for each queue:

| | messages a second | confirm p99, ms | CPU per message, µs | memory, MiB | Drover's rate over it |
|---|---|---|---|---|---|
| Drover | 159,900 (151,900) | 266 (309) | 37 (39) | 1,338 (1,390) | |
| RabbitMQ | 14,300 (14,300) | 2,294 (2,343) | 1,409 (1,441) | 2,314 (2,332) | 11.2 |
| NATS | 3,900 (3,600) | 6,938 (7,042) | 3,669 (4,001) | 2,546 (2,583) | 40.5 |

Every message through Drover and RabbitMQ was checked by `drover-lab`, with no violation. NATS has a
load program of its own, `compare/nats`, which only counts. It refused no publish.

Read these with care:

- **RabbitMQ can do better on one queue.** An earlier measurement on a machine like this, with another
  load program and 1,000 messages unconfirmed in all, reached 42,000 confirms and 39,000 deliveries a second. Against
  that, Drover's lead is 5.7 to 6.1 times. With 1,000 queues it did as well here as it did there.
- **Newer RabbitMQ was not run.** 4.0.5 is what Debian 13 ships.
- **A sync on every write is not NATS's default,** and is not what it is built for. It is the setting that
  gives the same promise. A trial on a busy machine reached 15,800 a second on one stream, so
  its figure varies for reasons that we have not found. Its batched publishing was not tried.
- **Six seconds is short** for 1,000 queues on the two peers, where a confirm takes 2 to 7 s. NATS had not settled: it
  delivered 5,600 a second while it confirmed 3,900.
- Each broker had the same window. Smaller ones were tried once on a busy machine, and helped neither peer.

### A drain under load

`compare/drain.yaml` retires 2 of 12 live nodes, with 3,000 queues at 3,000 messages a second. RabbitMQ gets
the quickest drain that its commands allow: `rabbitmq-queues grow` on every target at once, then `shrink` on both
leaving nodes at once. Its clock stops with the last command, before the nodes are forgotten. Its clients
avoid the leaving nodes; Drover's have to move.

This was run earlier, on another machine, and Drover is `2159858`. They ran in turn, three times each, on a machine whose host was busy. **Two of RabbitMQ's runs hit our limit of
125 s** for the whole run, start-up included: one after it had printed its figures, and one with none. So its column is two runs, each shown.

| | Drover, median (worst) | RabbitMQ, quiet host | RabbitMQ, busy host |
|---|---|---|---|
| done, s | 3.3 (5.1) | 34.2 | 55.3 |
| copies moved | 1,500 | 1,511 | 1,490 |
| confirm p99 before, ms | 4.2 (41.7) | 5.6 | 16.2 |
| confirm p99 in the worst 5 s, ms | 10.7 (19.3) | 60.7 | 108 |
| longest stall, ms | 28 (70) | 5,413 | 6,075 |
| nacks, violations | 0, 0 | 0, 0 | 0, 0 |

The worst 5 s and the stall are on connections to staying nodes. **RabbitMQ can do better:** in the earlier measurement it moved these 1,500 copies in
23.6, 27.4 and 32.4 s, with a confirm p99 of 7 to 11 ms and a longest confirm of 2.5 to 5.9 s. So Drover is 7 to 10 times as quick.

### To repeat

As root on Debian, with Go, Python 3, `debootstrap` and `iproute2`. Everything goes under `out/` and `bin/`, and
nothing is added to Drover's `go.mod`.

    compare/install.sh
    for run in 1 2 3; do STEADY_S=6 compare/run.py drover-saturate rabbitmq-saturate nats-saturate; done
    for run in 1 2 3; do compare/run.py drover-drain rabbitmq-drain; done
