# Earlier figures: on many machines

**This is history.** Each figure belongs to the commit that is named with it. The present ones are in [performance.md](../docs/performance.md).

What Drover did on up to 1,000 nodes, on real networks and through real power cuts. Every figure is from one
run unless it says otherwise, and failed runs are [listed](#runs-that-failed-or-gave-no-verdict).
Power loss was last tried at commit 9fb2dea, the headline was measured at b691ee7, and the rest at the earlier commits named.
[journal/scale.md](scale.md) tells what broke on the way.

| | target | measured | |
|---|---|---|---|
| power cut on every copy at once, 10 times | nothing confirmed is lost | nothing lost, of 2.5 million | met |
| 48 machines: a rack retired under 60,000 msg/s, 25 GB, three nodes dead | 60 s | 39 s, 35 s, 37 s; 48 s with slow disks (the baseline: 98 s to 123 s) | met |
| the same, confirm p99 | twice the steady value | 2.4x, 1.8x, 2.6x; 1.7x with slow disks | **missed in 2 of 4** |
| 48 machines, 100,000 queues: declared; a rack retired; memory a copy | 60 s; 60 s; 20 KB | 11 s; 44 s; 14 KB | met |
| the same, all killed: every queue confirms again | 30 s | 22 s | met |
| 1,000 nodes, 250,000 queues: formed and declared | 5 min | 36 s to 52 s in five runs, over at most 1,536 connections; in the last, over 2,048, a declare was refused | [**failed in 1 of 6**](#1000-nodes); a later fix was not tried at this size |
| 100 nodes retired, 10 of them dead, under 100,000 msg/s | 60 s | converged in 14 s | met, [with the busiest publishers spread](#runs-that-failed-or-gave-no-verdict) after a run that failed |
| the same, confirm p99 | twice the steady value | 49 ms, and 29 ms before | met |
| 100 nodes retired, and the metadata leader killed | 60 s | 29 s | met, [with reservations](#an-earlier-run) |
| 100 nodes added and balanced | 60 s | converged in 16 s | met |
| a third of 1,000 nodes cut off for 2 minutes | no repair storm; converged 5 min after | no move during the cut; 70 s | met, but [some clients waited 110 s](#a-third-cut-off) |
| idle cost of a node at 48, 250 and 1,000 nodes | 2% of a core; within 1.5x | 1.5% to 1.9%; within 1.3x | met |
| `drover status` | 1 s | 78 ms at most | met |
| highest throughput at 1,000 nodes | 1,000,000 msg/s, one day | 4.2 million for 19 s in batches, on 2,160 queues; 400,000 sent singly, with a p99 of 1.2 s | [**only in batches**](#throughput) |

## The machines

Virtual machines on shared AMD EPYC hosts, with Linux and 4 GiB a core. A synced 4 KiB write takes 0.3 ms.
A round trip takes 2 ms at best, through a user-space tunnel that runs on each machine's own cores and
tops out at about one of them. The hosts took back 15% of the CPU on average under load, and half on the worst machines.

**So latencies here are mostly the network's.** At the headline's load a 2-core machine spent 0.42 cores in Drover
(a millisecond for every three messages, counting all copies) and 0.85 in the tunnel and the kernel, and waited 0.27 for
its host. Compare figures on this page with each other, and not with those from one machine.

| cluster | brokers | clients |
|---|---|---|
| 6 nodes | 6 machines of 2 cores; a sync takes 1.4 ms | one of 4 cores |
| 16 nodes | 16 machines of 2 cores, in 4 racks | one of 4 cores |
| 48 nodes | 48 machines of 2 cores, in 6 racks | 5 of 8 cores |
| 250 nodes | 25 machines of 8 cores, 10 nodes each with `GOMAXPROCS=2`, in 5 racks | 3 of 8 cores |
| 1,000 nodes | 100 such machines, in 10 racks | 5 to 8 of 8 cores |

No machine spans racks. Settings are the defaults, with three copies and peer TLS.

## Power loss

A cut kills the processes without closing their connections, and discards every write that was not synced.
Each run cut **all the brokers' machines at once** five times in 45 s: twice under steady load, once 0.5 s into a drain, again
6 s later, and once as the drain was being undone. The load had competing consumers, requeues and
`basic.get`, on 1,600 queues with a backlog of 600 MB.

| commit | machines | msg/s | seed | confirmed | unanswered | flagged repeats | violations |
|---|---|---|---|---|---|---|---|
| 2027-01-05, in mid-fill | 6 | 5,000 | | 1,837,515 | 17,251 | 22,534 | 0 |
| 9fb2dea | 6 | 5,000 | 73 | 1,044,942 | 16,718 | 26,281 | 0 |
| eb85935 | 6 | 5,000 | 71 | 1,039,852 | 15,357 | 25,454 | 0 |
| b95e436 | 6 | 5,000 | 67 | 1,018,787 | 15,756 | 24,476 | 0 |
| d4f74d1 | 6 | 5,000 | 61 | 1,055,357 | 15,335 | 28,137 | 0 |
| b691ee7 | 6 | 5,000 | 47 | 1,045,647 | 15,623 | 24,289 | 0 |
| b691ee7 | 16 | 10,000 | 53 | 1,477,721 | 27,793 | 44,030 | 0 |

The first row is of the design with holes, shortly before `a26b9ec`. It had plain consumers and 1.5 GB of backlog, and three cuts fell in a drain of two nodes, while copies were filling, and two after it was undone.

All the clusters converged afterwards, as checked on every node. Sixteen nodes are enough for a node to read its peers in rounds,
and profiles of three nodes showed them doing so.

Four runs on six machines at earlier commits (1cd444f, 751fd59, and 9fa46d3 twice) lost nothing either, of 3.9 million messages in 20 cuts.

## The headline

[scenarios/headline.yaml](../scenarios/headline.yaml): 12,000 queues, 60,000 msg/s, 10,000 connections and 25 GB of
backlog. Two nodes of a rack are killed, the staying node that shares most queues with them is frozen, and the rack is
drained. That leaves 171 queues without a majority; status named each, and they moved once the frozen node was thawed.
Prefetch is 4,096, since with 256 the busiest queue's one consumer cannot keep up over this network.

These are all the runs at commit b691ee7. They alternated with the tag `baseline`, on the same machines and with the same clients.

![Confirm latency, second by second, through each drain](../docs/img/scale-headline.svg)

| | drained | steady p50, p99 | in the drain: p50, p99 | p99 over steady | worst 5 s | steady cores: median node, busiest | confirmed | violations |
|---|---|---|---|---|---|---|---|---|
| run 1 | 39.3 s | 39, 122 ms | 71, 295 ms | **2.4x** | 383 ms | 0.42, 0.51 | 30.7 million | 0 |
| run 2 | 34.7 s | 42, 118 ms | 64, 208 ms | 1.8x | 247 ms | 0.44, 0.50 | 31.1 million | 0 |
| run 3 | 36.7 s | 40, 113 ms | 71, 299 ms | **2.6x** | 375 ms | 0.42, 0.51 | 30.6 million | 0 |
| syncs 5 ms slower | 47.8 s | 50, 159 ms | 73, 276 ms | 1.7x | 424 ms | 0.42, 0.48 | 32.6 million | 0 |
| baseline, run 1 | 97.5 s | 47, 148 ms | 66, 266 ms | 1.8x | 362 ms | 0.51, 0.58 | 41.3 million | not converged |
| baseline, run 2 | 105 s | 45, 148 ms | 61, 240 ms | 1.6x | 317 ms | 0.51, 0.55 | 41.7 million | not converged |
| baseline, run 3 | 123 s | 46, 159 ms | 64, 222 ms | 1.4x | 274 ms | 0.51, 0.57 | 42.8 million | not converged |

Latency in the drain is that of queues with a leader, on connections to staying nodes. None of those publishes was nacked or
left unanswered. The machines held the rate in every run.

- **The drain takes 0.35 times as long as the baseline's**, median against median. Drover converged 33 s to 56 s after the thaw, with a balance of 1.01.
  The baseline lost no message, but had not converged when the 150 s allowed for it ran out.
- **Latency in the drain is no better than the baseline's, and misses the target in two runs of four.**
  The steady p99 is a fifth lower, which makes the ratio harder to meet.
- A node uses 17% less CPU under steady load than the baseline's, 211 MiB against 271, and half as many syncs. In the drain's first 8 s the median node used 0.48 to 0.50 cores.
- Deliveries lag more than confirms. Their p99 in the drain was 0.3 s, 0.2 s and 2.2 s. With slow disks it was 5.7 s, and 22 s while the thawed node's queues moved.

Earlier commits, on other machines of the same kind:

| commit | drained | confirm p99: steady, in the drain | p99 over steady |
|---|---|---|---|
| 69312f0 | 40.1 s; 39.8 s with slow disks | 122, 240 ms; 251, 375 ms | 2.0x; 1.5x |
| 1d4bbf9 | 39.6 s and 44.5 s | 354, 270 ms and 240, 1,335 ms | 0.8x and 5.6x |
| 82f1aec | 72.4 s | | 1.8x |
| 751fd59 | 86.5 s | | 1.5x |

The two at 1d4bbf9 used 0.43 and 0.44 cores a node, as b691ee7 does: reading peers in rounds, added since, shows no saving here.
The drain with slow disks now takes 8 s longer than at 69312f0. With one run of each, we cannot tell that from chance.

## 100,000 queues on 48 machines

At commit 1d4bbf9, with 12,000 msg/s and 960 connections.

| | |
|---|---|
| declared | 11.2 s and 13.2 s |
| idle node, 6,250 copies | 2.1% of a core, 83 MiB |
| memory for each idle copy | 10.9 KB on the median node; 14.4 KB counting the metadata voters |
| a rack of 50,000 copies retired | 43.7 s, balance 1.00; 1.3 million messages, no violation |
| confirm p99 on staying nodes | 61 ms before, **786 ms** during the drain |
| all nodes killed and restarted, probing each queue every 10 s | the last queue confirmed after 22.3 s; converged after 46 s |
| | 54,656 nacks while the metadata had no steady leader; 2.0 million messages, no violation |

## Cost against size

![Idle cost at 48, 250 and 1,000 nodes](../docs/img/scale-cost.svg)

Idle, at 750 copies a node, over 20 s. Connections count both directions, and some that had yet to be closed as unused.

| nodes (commit) | median node: CPU | memory | peers | connections | metadata leader: CPU | memory | sends, receives | `drover status` |
|---|---|---|---|---|---|---|---|---|
| 48 (1a2cfcd) | 1.9% | 36 MiB | 27 | 56 | 2.9% | 160 MiB | 15, 19 kB/s | 22-28 ms |
| 250 (751fd59) | 1.5% | 36 MiB | 29 | 62 | 7.7% | 235 MiB | 79, 138 kB/s | 29-41 ms |
| 1,000 (dbb6d18) | 1.8% | 41 MiB | 31 | 62 | 24% | 1,007 MiB | 343, 607 kB/s | 54-78 ms |

Under load a node also connects to the leader of every queue that its clients use, and the lab's clients choose their nodes
at random. At 1,000 nodes that meant 1,290 connections and 103 MiB a node. **Cost under load is therefore not flat**: a message
took 0.34 ms of CPU at 48 nodes with 1,270 msg/s each, and 1.8 ms at 250 and 1,000 nodes with 100 msg/s each, where there is
nothing to batch. (At 48 nodes with 280 msg/s each it took 1.6 ms.)

The metadata leader of 1,000 nodes used 0.57 cores and 771 MiB under load. While planning a drain it used 1.4 cores and
821 MiB, and sent 16 MB/s.

## Bounded neighbours, or none

250 nodes, 62,500 queues and 25,000 msg/s, at commit d93cfa5. To time a repair, one node is killed and drained at once.

| | default (32) | `--neighbours 100000` |
|---|---|---|
| CPU for a message | 1.78 ms | 1.92 ms |
| writes to peers, a node | 774 a second | 1,406 a second |
| connections, a node, under load | 492 | 498 |
| confirm p50, p99 | 13 ms, 66 ms | 24 ms, 119 ms |
| one node's 750 copies replaced | 2.5 s | 1.0 s |

The bound halves the packets, and costs a second and a half of repair. It saves no connections when clients are spread at random.
[journal/placement.md](placement.md) counts the queues that two failures stall: 58 in one case of ten with
the bound, and 7 in nine cases of ten without.

## 1,000 nodes

The nodes formed a cluster in 3 s (once in 16 s), and 250,000 queues were declared in 33 s to 45 s, over five runs.
The sixth, at commit 9fa46d3, declared over 2,048 connections at once, where the others had at most 1,536. That filled the tunnel of the
metadata leader's machine, the leader was voted out, and **a declare was refused**. A second try over 1,000 connections took 114 s,
with the next leader's tunnel nearly full too. That was an easier load on unchanged code, so it does not make the run a pass.
The failure was later [reproduced on 48 processes and fixed there](declare-storms.md). That has not been repeated on 1,000 nodes.

That cluster then ran the next three sections in turn. Eight client machines sent 100,000 msg/s, skewed so that the busiest
queue had about 15,000, and probed every queue once a minute, on 4,000 connections with a prefetch of 4,096. Every client checked every message.

### Retiring and adding 100

| | converged after | balance | confirm p50 | p99 | worst 5 s |
|---|---|---|---|---|---|
| steady | | 1.01 | 7.5 ms | 29 ms | 32 ms |
| 10 nodes killed, and their rack of 100 drained: 75,000 copies | 14.4 s | 1.02 | 11 ms | 49 ms | 84 ms |
| 100 fresh nodes added to the remaining 900 | 16.4 s | 1.09 | 10 ms | 67 ms | 259 ms |

Latency in the drain is that of connections to staying nodes, where nothing was nacked or left unanswered. After each step every
live node's copies matched the metadata. In all, 8,155,972 messages were confirmed, none nacked and 98 unanswered, with no violation.
The metadata leader was voted out 5 s into the drain, which is included in its time.

### A third cut off

Thirty-three machines (three racks and part of a fourth, with the metadata leader) were cut off from the rest and from the clients for 120 s.
Packets were dropped silently, both ways.

| seconds from the cut | |
|---|---|
| 5 | A new metadata leader says that 330 nodes are down, that repair is held, and that 55,413 queues are blocked. |
| to 120 | **No move is planned.** 88% of publishes are confirmed. At 95 s the metadata leader, whose tunnel is full, is voted out. |
| 126 | 990 nodes are live. One machine's tunnels did not all come back with the heal, and its ten nodes still seem down. |
| 155 | Seven of those are being replaced. They return one by one. |
| 190 | **Converged, 70 s after the heal**, as checked on every node. 7,145 copies, 1% of all, have changed node. |
| 234 | The last delayed messages are delivered. |

21,767,527 messages were confirmed, 1,448,072 nacked and 282,755 unanswered. There were 2.9 million flagged repeats, and no violation.

**Clients recovered later than status did.** From 1% to 3% of publishes were still nacked for a minute after the heal, and at least 1% of
messages were not delivered until about 110 s after it. The broken machine may explain the first. The second is a fault of Drover's at this commit:
[some links waited for TCP's backoff](scale.md#1000-nodes-again-links-that-outlived-a-partition).

### Throughput

All with even traffic, 1 KiB messages, three copies and 4,320 connections, and with the 250,000 queues in place. The clients ran on all 108
machines, sharing the brokers' cores and tunnels. No run had a violation.

| load | on queues | measured for | confirmed a second | p50 | p99 | nacked | checked | for a CPU-second | machines with a full tunnel |
|---|---|---|---|---|---|---|---|---|---|
| each publisher keeps 128 unconfirmed | 2,160 | 19 s | **4,235,000** | 56 ms | 206 ms | 0 | 97.6 million | 17,800 | 4 |
| 400,000 a second, sent singly | 2,160 | 39 s | 400,000 | 48 ms | 1.2 s | 0 | 17.2 million | 1,800 | 14 |
| 1,000,000 a second, sent singly | 2,160 | 59 s | 999,800 | 161 ms | **12.6 s** | **17,818** | 63.1 million | 4,200 | 49 |
| each publisher keeps 32 unconfirmed | 250,000 | 24 s | 160,000 | 64 ms | **7.0 s** | 0 | 5.1 million | 570 | 31 |

**The limit was packets.** A tunnel counts as full at 0.9 cores, and the mean was 0.8 to 0.9 in all four runs, while Drover used less than
3 of a machine's 8 cores. The first run carried ten times the messages of the second in half as many writes to peers. We tried no larger window.
The last two rows are overload, not rates that were held: late heartbeats set off 69,000 and 82,000 election attempts a second
(8,000 and 12,000 in the first two, and 5 at 100,000 msg/s). The cluster recovered by itself each time.

### An earlier run

At commit 69312f0, with five client machines and a prefetch of 256, one load of 100,000 msg/s went through three operations.
It is the only run at this size in which the metadata leader was killed.

| | took | confirm p50 | p99 |
|---|---|---|---|
| steady | | 35 ms | 721 ms |
| 10 nodes killed, and their rack of 100 drained: 75,000 copies | 28.4 s | 44 ms | 721 ms |
| 100 fresh nodes added to the remaining 900; the fullest then at 1.09 times the mean | 19 s | 46 ms | 1,012 ms |
| those 100 drained, and the metadata leader killed 5 s in | 29 s | 48 ms | 709 ms |

After the last, every reachable node's copies matched the metadata, the drained nodes held none, and the balance was 1.06.
The reservations are these:

- **Four of five client machines finished their check**: 17.0 million messages on 200,000 queues, with no violation.
  The latencies are theirs. The fifth had the busiest queue, whose consumer (prefetch 256) was two million messages behind, and the
  machines were released before it had caught up. Its 50,000 queues are unchecked.
- **The cluster never called itself converged**, so `drover-lab await` failed each time, and the times are from the metadata
  leader's log and from status. One follower of the busiest queue (about 9,000 msg/s) had fallen behind before the first
  drain, and stayed behind. We did not find out why. At 9fa46d3 that queue's followers were never seen more than 20 entries behind.
- A machine with ten staying nodes was lost, unplanned, just before the nodes were added.
- The metadata leader was voted out once as the clients connected, and once 3 s into the first drain. The second delayed its plan by 7 s.
- The clients themselves sent up to 155 ms late (p99), so they were near their limit too.

## Runs that failed, or gave no verdict

| size | commit | what happened |
|---|---|---|
| 6 | 1cd444f | The first power-loss run was stopped after 4 minutes, while it was still consuming its backlog. The second row above is the same workload, given time. |
| 48 | 1a2cfcd | A run with six client machines put the whole backlog on one, and a connection timed out while filling it. |
| 48 | 751fd59 | The thawed node was still being refilled when the 200 s allowed for it ran out. Nothing was lost. |
| 48 | 1d4bbf9 | The first run with slow disks lost a machine, and was abandoned. |
| 48 | `baseline` | All three runs missed the 60 s, and none converged within 150 s of the thaw: see [the headline](#the-headline). |
| 1,000 | 751fd59 | **Failed.** Listing the queues unseated the metadata leader, and every successor after it. Fixed. |
| 1,000 | dbb6d18 | Stopped after the idle figures, to fix the listing. |
| 1,000 | 1d4bbf9 | **Failed.** Under load, overloaded machines stayed down in a storm of redials, and the drain was not done in 2 minutes. Messages were not checked. The redials were then bounded. The ten busiest publishers of one client had also shared a machine, and later runs spread them. **The load that failed was never repeated**, so no run shows that the fix alone is enough. |
| 1,000 | cbabc17 | Three machines were lost, one with the metadata leader, leaving queues without a majority for good. The other moves ended in about 20 s. Abandoned unchecked. |
| 1,000 | 9fa46d3 | **Failed.** A declare was refused, as told [above](#1000-nodes). The same cluster was used further, after declaring over fewer connections. |
| 1,000 | 9fa46d3 | **Not held.** 1,000,000 msg/s sent singly, and full speed on all 250,000 queues: see [Throughput](#throughput). |

## To repeat it

On each broker machine, and then once:

    drover serve --name n1 --rack r1 --data /data/n1 --secret-file secret --join a:7672,b:7672,c:7672
    drover init --at a:7672 --secret-file secret --user u --password-file password

On client machine `I` of five, with `AMQP` and `HTTP` listing every node as `n1=amqp://u:p@a,...` and `n1=http://u:p@a:15672,...`:

    drover-lab load --scenario scenarios/headline.yaml --set prefetch=4096 --urls $AMQP --shard I/5 --ask-start \
        --duration 10m --warm-up 5s --during 25,999 --leaving $RACK --failed $DOWN --admin-url http://u:p@a:15672 --json I.json

Give all five the same start time. 25 s after it, `kill -KILL` two nodes of the rack and `kill -STOP` a third node, and run

    drover drain --rack r6 --detach &
    drover-lab await --urls $HTTP --gone $RACK --down $DOWN --majority

Then `kill -CONT` the third, `await` again without it and without `--majority`, interrupt the clients, and merge their
records with `drover-lab report --during 25,65 *.json`. For slow disks run `drover-faults` with `DROVER_FAULT_FILE`
naming a file, and write `{"sync_delay_ms": 5}` to it as the load starts.

The other rows are the same with `scenarios/100k-drain-rack.yaml`, `100k-restart.yaml` or `1000-drain.yaml`, and costs come from
`drover-lab cost --urls $HTTP`. For throughput, use `--set window=128`, or `--set zipf=0` and a rate. For the partition, drop
the machines' packets: the lab's own `cut` goes through a proxy, which hides TCP's backoff. For power loss, use `--set varied=true` and the machines' power switches. [lab.md](../docs/internals/lab.md) has the details.
