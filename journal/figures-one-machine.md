# Earlier figures

**This is history.** Each figure belongs to the commit that is named with it. The present ones are in [performance.md](../docs/performance.md).

A rack is retired in about half the time that it took at `5234f1b` on one machine, and in about three quarters on 48. **Clients still feel it: the targets for p99 are missed,
and so is half the CPU for a message.**
See also [deep backlogs](figures-backlogs.md), whose figures replace those for backlogs here, [real machines, up to 1,000 nodes](figures-many-machines.md), and [RabbitMQ and NATS JetStream](figures-before-the-release.md#beside-rabbitmq-and-nats-jetstream).

Unless a row says otherwise: 48 processes in 6 racks, 12,000 queues, 12,000 msg/s (Zipf 1.1, open loop) and probes, 1 KiB bodies,
three copies, sync before confirm, TLS between nodes. [lab.md](../docs/internals/lab.md) defines the figures.

Cells are the **median (worst) of three runs**. A target is met if the median meets it.

## The latest figures

Every run is listed, in the order in which it was made. None had a violation.

### One machine

`5234f1b` and `4954572` ran in turn, each by its own lab, on a virtual machine with 32 AMD EPYC cores. **Its host was busy,** and kept it waiting for 2 to 8 cores' worth of time, and more in the
old commit's rounds than in the new one's. So the ratios flatter the new commit. The third round was the quietest for both.

| scenario | figure | `5234f1b` | `4954572` | target | |
|---|---|---|---|---|---|
| `drain-rack` | done, s | 6.4, 8.2, 6.4 | 3.9, 3.2, 1.8 | 2 | **missed**, but for one run |
| | p99, ms | 514, 144, 147 | 196, 224, 82 | | |
| | p99 over steady | 0.7, 3.3, 3.3 | 1.4, 1.9, 2.0 | 1.5 | **missed** |
| | before it: p99, ms | 778, 43, 43 | 135, 120, 39 | | |
| | before it: messages per CPU-second | 830, 746, 746 | 826, 782, 730 | | unchanged |
| `drain-rack-dead` | done for queues with a majority, s | 9.6, 13.3, 6.2 | 5.5, 4.2, 3.1 | 2 | **missed** |
| | p99 for those with a leader, ms | 2,294, 2,261, 139 | 91, 187, 100 | 1.5 times steady | **missed**: 1.9, 3.2, 3.5 times |
| | longest stall with a majority, s | 2.5, 2.5, 1.1 | 1.0, 1.3, 1.1 | no worse | met |
| `saturate-1000-queues` | thousands a second | 86, 101, 94 | 106, 106, 109 | 1.8 times the old | **missed** |
| `saturate-1-queue` | thousands a second | 135, 155, 170 | 183, 168, 165 | 1.2 times the old | **missed** |

    git worktree add ../before 5234f1b && make -C ../before build && make build
    for run in 1 2 3; do for tree in ../before .; do (
        cd $tree
        bin/drover-lab run scenarios/drain-rack.yaml --set steady=5s --set settle=0s
        bin/drover-lab run scenarios/drain-rack-dead.yaml --set steady=5s --set settle=0s
        bin/drover-lab run scenarios/saturate-1000-queues.yaml --set steady=7s --set settle=0s
        bin/drover-lab run scenarios/saturate-1-queue.yaml --set steady=5s --set settle=0s
    ) done; done

### The headline, on 48 virtual machines of 2 cores

`scenarios/headline.yaml` with a prefetch of 4,096, played as in [lab.md](../docs/internals/lab.md#from-several-machines) by one lab for both. Latency is that of queues with a leader, on connections to staying nodes.

| in turn | rack retired, s | p99 of the worst 5 s before, and in the drain, ms | delivery p99 in the drain, ms | converged after the thaw, s | cores of a machine before |
|---|---|---|---|---|---|
| new, shortly before `a26b9ec` | 27.9 | 281, 651 | 436 | 23.9 | 1.30 |
| `5234f1b` | 39.5 | 229, 643 | 6,423 | 6.3 | 1.30 |
| `a26b9ec` | 25.3 | 202, 635 | 4,620 | 25.2 | 1.36 |
| `5234f1b` | 30.3 | 209, 322 | 270 | 5.8 | 1.34 |
| target | 20 | 1.5 times | twice steady | 10 | half |

**Every target is missed, and there are two runs of each, not three:** seven machines were lost before the third. The new commit's p99 is no better than the old one's worse run. It converges *later* after the thaw,
though the old one was thawed at 42 s and the new at 30 to 32. One or two large moves then go on at the least rate; that they are moves for balance is likely, and was not confirmed.
`a26b9ec` differs from `4954572` only for logs with small segments. A few small fixes for faults followed, and were not timed.

With no backlog and no dead node, two earlier commits of the new design took 4.4 and 4.3 s, at 217 and 293 ms after a steady p99 of 155 and 162. An earlier measurement of `5234f1b` had 10.6 s.

The bottleneck is CPU. These machines have half a core to spare, and their network costs a core for each 90 MB/s. One node must receive the largest queue, of 1 GB.
[The journal](scheduler.md) has the traces, the runs that gave no verdict, and the designs that lost.

Not measured on the new design: `deep-rack`, `drain-rack-backlog`, `add-rack`, 100,000 queues, 1,000 nodes, and overload.

## Figures from before the scheduler

`97d89e8` is from before the work on rejoining, sick disks, cold files, capacity and limits. It and `fe871f8` were run in turn, each by its own lab,
on a virtual machine with 32 AMD EPYC cores and one disk that ran nothing else. A 4 KiB append and sync took 0.19 to 0.52 ms.
No run was dropped or had a violation, and no publish on a staying node was nacked. "Done" and "p99" are as in [moving a rack](#moving-a-rack).

| scenario | figure | `97d89e8` | `fe871f8` | ratio | target | |
|---|---|---|---|---|---|---|
| `drain-rack` | done, s | 3.7 (3.8) | 4.3 (5.5) | 1.17 | 10 | met |
| | p99, ms | 20.4 (26.1) | 29.4 (33.8) | 1.44 | 20 | **missed** |
| | longest stall, ms | 59 (65) | 79 (93) | 1.33 | 1,000 | met |
| | before it: confirm p99, ms | 11.6 (12.2) | 15.8 (16.5) | 1.36 | 10 | **missed** |
| | before it: messages per CPU-second | 853 (826) | 788 (783) | 0.92 | | |
| | before it: MiB in all | 3,095 (3,109) | 3,563 (3,568) | 1.15 | | |
| `drain-rack-dead` | done, s | 4.1 (4.4) | 4.7 (6.1) | 1.15 | 15 | met |
| | p99, ms | 15.4 (19.5) | 29.6 (39.4) | 1.92 | 20 | **missed** |
| | longest stall with a majority, elections included, ms | 1,504 (1,530) | 835 (847) | 0.56 | | |
| `saturate-1000-queues`, 3 nodes | confirms a second | 172,600 (171,000) | 142,700 (140,300) | 0.83 | 140,000 | met; one run delivered 139,969 |
| | messages per CPU-second | 27,400 (27,100) | 24,200 (23,500) | 0.88 | 7,700 | met |

The host kept the machine waiting for 0.2 to 1.3% of its CPU time in the rounds of `97d89e8`, and for 0.4 to 2.8% in those of `fe871f8`, which may widen the gap.
So here are the two other comparisons with `97d89e8`, both of the slightly earlier `d7ac2b3`, and each on a fresh machine:

- **Made in the same way,** `drain-rack` took 4.8 (5.5) s at the old commit and 4.5 (4.9) at the new, with a p99 of 18.9 (26.6) and 26.4 (28.4) ms. Before the drain both had 12.0 ms.
  `drain-rack-dead` took 4.4 (4.9) and 5.1 (5.2) s, with 16.6 (19.6) and 26.6 (31.4) ms. So the higher p99 in a drain repeats, as do 5 to 8% fewer messages per CPU-second.
  The slower healthy drain and the higher p99 before it do not.
- **On a busier host,** `drain-rack` took 5.3, 4.1 and 4.2 s at the old commit, and 6.9, 7.8 and 20.2 s at the new. These runs were for diagnosis: the labs were swapped in the first two rounds, and the third was profiled.
  The host kept the machine waiting for 1.5 to 7% of its CPU time, but for 13% in the run of 20.2 s, whose p99 was 81 ms.

**The causes are only partly traced.** Part of the p99 in a drain seems to come from [keeping frames apart](packets.md#on-one-busy-machine), which helps on separate machines.
In profiles of `drain-rack` the added CPU is spread thinly; writing the mark after each sync takes 2 to 4%. The loss at saturation is not traced.

    make build
    git worktree add ../before 97d89e8 && make -C ../before build
    for run in 1 2 3; do for tree in ../before .; do (
        cd $tree
        bin/drover-lab run scenarios/drain-rack.yaml --set steady=5s --set settle=0s
        bin/drover-lab run scenarios/drain-rack-dead.yaml --set steady=5s --set settle=0s
        bin/drover-lab run scenarios/saturate-1000-queues.yaml --set steady=8s --set settle=0s
    ) done; done

## Earlier figures

**The rest of this page was measured at earlier commits, before `97d89e8`, and has not been repeated.** Expect the present code to be somewhat slower than it says.

- **"Current" below is `9fb2dea`. A † marks what was last measured at the earlier `b691ee7`.** Each was run in turn with [the baseline](baseline.md), `59c0402`. The current lab drove both.
- The ratio is current over baseline. No timed run was dropped or repeated, and none had a violation.
- The machine was virtual, with 32 AMD EPYC cores and one disk, and ran only the brokers and their clients. Each group of scenarios had a fresh one.
  **A 4 KiB append and sync took 0.19 to 0.44 ms.** Its host had other tenants, which kept it waiting for up to 5.5% of its CPU time in rounds of the current commit,
  up to 13% in those of the baseline, and as much while [losing nodes](#losing-nodes).

Two changes to the lab make these figures differ from older ones. It [collects its garbage less often](polling.md#the-lab-was-part-of-the-tail),
which had been part of the tail. And the stalls of 1.1 to 1.5 s that we reported for queues with a living leader [were its own error](silent-stalls.md).

## Moving a rack

"p99" is confirm latency in the worst 5 s, on connections to staying nodes. With dead nodes, "done" is for queues with a majority, and p99 and
the stall are for those queues while they have a leader.

| scenario | figure | baseline | current | ratio | target | |
|---|---|---|---|---|---|---|
| `drain-rack` | done, s | 3.4 (4.1) | 4.4 (5.2) | 1.3 | 10 | met |
| | p99, ms | 200 (350) | 27.5 (36.9) | 0.14 | 20 | **missed** |
| | longest stall, ms | 495 (621) | 76 (86) | 0.15 | 1,000 | met |
| | messages per CPU-second before it | 691 (627) | 886 (880) | 1.28 | | |
| `add-rack` | done, s | 3.2 (3.6) | 4.7 (4.9) | 1.5 | 10 | met |
| | p99, ms | 317 (381) | 19.6 (22.8) | 0.06 | 20 | met; one run missed |
| | longest stall, ms | 721 (853) | 63 (67) | 0.09 | 1,000 | met |
| `drain-rack-dead` | done, s | 6.3 (10.8) | 4.8 (5.0) | 0.76 | 15 | met |
| | p99, ms | 99 (565) | 16.8 (18.0) | 0.17 | 20 | met |
| | longest stall, ms | 443 (783) | 58 (77) | 0.13 | 1,000 | met |
| `drain-rack-killed` | done, s | 6.6 (7.0) | 4.4 (4.7) | 0.67 | 15 | met |
| | p99, ms | 250 (319) | 18.3 (20.5) | 0.07 | 20 | met; one run missed |
| | longest stall, ms | 666 (711) | 58 (65) | 0.09 | 1,000 | met |
| `drain-rack-backlog` | done, s, in nine runs | 16.8 (26.1) | 19.5 (27.6) | 1.2 | 30 | met |
| | raw copy time of its bytes, s, in nine | 2.8 (16) | 2.5 (2.9) | | | |
| | p99, ms | 217 (247) | 46.6 (47.1) | 0.21 | 20 | **missed** |
| | longest stall, ms | 472 (502) | 103 (136) | 0.22 | 1,000 | met |
| `drain-rack-leader-killed` † | done, s | 63.1 (63.2) | 4.2 (7.5) | 0.07 | 4.3 + 5 | met |
| | p99, ms | 231 (307) | 20.9 (71.2) | 0.09 | | |

The fullest node never held more than 1.05 times the mean, and no publish on a staying node was nacked in a drain. Those connections saw no redelivery,
except when nodes were killed (118 to 321 a run, on both commits). With dead nodes, a queue that lost its leader waited about 1.5 s for the next.
Queues without a majority (171, when last counted) are named by status, and move when the paused node resumes. The backlog has nine runs because we failed to record p99 in the first six.

**p99 is near its target, and varies much from run to run.** In the three runs of `drain-rack` it was 15, 28 and 37 ms, and *before* the drain 9, 17 and 43. With the backlog it was
18, 47 and 47, after 10, 14 and 17. Earlier commits, timed in the same way, had medians in `drain-rack` of 14.2 ms (`b95e436`, with 17.4 for the backlog and 23.3 for `add-rack`), 17.9 (`9f6201b`),
18.2 (`d4f74d1`) and 28.4 (`d7b3052`, on a host that kept the machine waiting for 8 to 12% of its CPU time). The worst single run was 154 ms, in `add-rack` at `d4f74d1`.
In one `drain-rack` at `b95e436`, a connection to a *departing* node stalled for 1.7 s, which was not traced.

**We cannot rule out that the last fixes made the backlog's p99 worse.** On another machine we alternated `b95e436` with `9fb2dea`. In `drain-rack` they were alike: 14.0 (16.1) and 11.5 (12.7) ms.
With the backlog, six runs each, `b95e436` had 13 to 20 ms and `9fb2dea` had 14, 21, 23, 27, 54 and 84. Yet in one more run, which counted, the drain took none of the paths that those fixes added:
no session had to ask first, no log was borrowed, and no witness was questioned. That run had one second with a p99 of 225 ms. The cause is not traced.

The baseline drains a healthy rack sooner because it hardly paces itself. [We gave up that time for latency](pacing.md):
with a backlog, the drain takes 8 times as long as the disk needs to write the bytes.
RabbitMQ 4.0.5, measured earlier at a quarter of this traffic, took 288 s for the live drain, 65 times as long, with a p99 of 36 ms.

![Confirm p99, second by second, through three drains of each commit](../docs/img/drain-latency.svg)

## Steady and saturated

| scenario | figure | baseline | current | ratio | target | |
|---|---|---|---|---|---|---|
| `steady` | declare the queues, s | 1.7 (1.7) | 1.2 (1.3) | 0.74 | 10 | met |
| | idle, cores in all | 1.50 (1.53) | 0.88 (0.91) | 0.58 | 1 | met |
| | idle, MiB in all | 1,233 (1,234) | 1,679 (1,737) | 1.4 | 4,096 | met |
| | confirm p99, ms | 15.6 (16.5) | 10.3 (11.8) | 0.66 | 10 | **missed** |
| | delivery p99, ms † | 19.1 (19.7) | 10.6 (11.5) | 0.55 | 20 | met |
| | messages per CPU-second † | 618 (616) | 861 (827) | 1.39 | | |
| `peak` | confirms a second † | 61,200 (61,200) | 61,200 (61,100) | 1.00 | 60,000 | met |
| | deliveries a second † | 58,600 (56,500) | 61,300 (59,900) | 1.05 | 60,000 | met; one run missed |
| | confirm p99, ms | 91 (97) | 46 (48) | 0.51 | 20 | **missed** |
| | delivery p99, ms † | 6,324 (11,207) | 1,008 (2,540) | 0.16 | | |
| | messages per CPU-second † | 2,590 (2,590) | 2,790 (2,780) | 1.08 | | |
| `saturate-1-queue`, 3 nodes | messages a second | 188,000 (180,000) | 275,100 (271,100) | 1.46 | 168,000 | met |
| | messages per CPU-second | 29,700 (29,500) | 37,500 (37,100) | 1.26 | | |
| `saturate-1000-queues`, 3 nodes | messages a second | 144,300 (144,200) | 174,400 (164,400) | 1.21 | 140,000 | met |
| | messages per CPU-second | 22,200 (21,900) | 28,000 (26,300) | 1.26 | 7,700 | met |
| `backlog-10m`, 3 nodes † | bytes of memory per message and copy | 92 (102) | 59 (63) | 0.64 | 64 | met |
| | filling, a second | 100,900 (73,800) | 237,000 (206,300) | 2.3 | 130,900 | met |
| | emptying, a second | 503,400 (500,900) | 510,100 (498,400) | 1.01 | 130,900 | met |

The saturation targets are 4 and 10 times RabbitMQ's best earlier figures; the backlog's is half our rate for one queue.
At the peak the machine is short of CPU: brokers and lab took 27 of its 32 cores,
and the lab's own sends were 10 to 11 ms late at p99. At `b691ee7`, some deliveries fell a second or more behind in two runs of three.

An idle cluster pays for its heartbeats, about 9,000 a second among 48 nodes. [The poller](polling.md#what-it-costs-an-idle-cluster) raised that from 0.6 cores:
on a quiet link it hands each frame to the link's own goroutine, which wakes one more thread.

## Losing nodes

All of this section is from `b691ee7`. The grace period was cut from 60 s to 5 s. Cells are baseline → current, and the ratio. The baseline cannot finish the `cut` scenarios,
because [its cut-off nodes keep their clients](cut-off-nodes.md), so it was not run there.

| `lose-` | longest stall with a majority, ms | three copies, s after grace | where the leader lived: longest stall, ms | and p99, ms |
|---|---|---|---|---|
| `node-killed` | 192 (597) → 90 (193), 0.47 | 1.4 (1.9) → 2.0 (2.5), 1.5 | 192 (384) → 90 (193), 0.47 | 67 (157) → 26 (86), 0.38 |
| `node-paused` | 1,631 (1,645) → 1,488 (1,511), 0.91 | 2.7 (2.8) → 3.4 (3.4), 1.3 | 139 (173) → 92 (106), 0.66 | 51 (54) → 20.2 (42), 0.40 |
| `node-cut` | 1,570 (1,583) | 4.1 (4.6) | 135 (144) | 42 (58) |
| `rack-killed` | 643 (702) → 838 (945), 1.3 | 3.3 (4.7) → 4.7 (5.7), 1.4 | 364 (702) → 97 (382), 0.27 | 169 (350) → 39 (165), 0.23 |
| `rack-paused` | 1,584 (1,623) → 1,543 (1,631), 0.97 | 4.0 (4.7) → 6.1 (7.0), 1.5 | 422 (466) → 87 (181), 0.21 | 201 (215) → 25 (87), 0.12 |
| `rack-cut` | 1,614 (1,679) | 6.7 (6.8) | 138 (163) | 59 (84) |
| target | 2,000: met in every run | 10: met in every run | | 20: **missed** in all six |

Queues whose leader lived did not wait for a failure to be detected, but their p99 misses the 20 ms by which we judge "not held up". These scenarios probe more often,
which adds 6,000 msg/s, and a `cut` passes all peer traffic through the lab. This machine also waited longer for its host: 11 to 13% of its CPU time in the first round,
which gave all the worst p99s, and 1 to 5% in the others. **Before any fault, p99 was already 17 to 33 ms**, and 25 to 91 in that first round.

## Trade-offs

**Fixed or adaptive concurrency.** These runs of `drain-rack` are from an older commit, `bd59499`, on a busier machine with a sync of 0.14 to 0.72 ms.
Compare them only with each other.

| moves that a node leads at once | 1 | 2 | 4 | 16 | 64 | 100,000 | adaptive |
|---|---|---|---|---|---|---|---|
| done, s | 3.5 (5.4) | 2.2 (3.0) | 1.8 (2.1) | 1.8 (3.6) | 1.5 (4.4) | 1.6 (2.5) | 4.8 (8.2) |
| p99, ms | 34 (45) | 42 (116) | 118 (127) | 51 (97) | 77 (91) | 89 (97) | 30 (30) |

![Drain time and p99 against concurrency](../docs/img/drain-concurrency.svg)

Beyond 4 the drain gets little faster, and p99 is mostly noise at a high level. The adaptive pace is the slowest, and has the lowest and steadiest p99.
With short queues, one move at a time comes close to it.

**Eager or delayed acks and commit notices.** Also on an older commit, eager ones cost 2.6 times the Raft messages and 18% more CPU, and p99 is 19 ms against 11:
[journal/delayed-acks.md](delayed-acks.md). **Our log or Pebble:** [journal/log-or-pebble.md](log-or-pebble.md).

## To repeat

    make build
    git worktree add ../baseline baseline && make -C ../baseline build
    for run in 1 2 3; do for broker in ../baseline/bin/drover bin/drover; do
        bin/drover-lab run scenarios/drain-rack.yaml --drover $broker
    done; done

We shortened the phases, with `--set` for each of these, and `settle=0s` throughout (but for the trade-offs).

| | |
|---|---|
| moves; with a backlog | `steady=5s`; `steady=3s` |
| `lose-*` | `repair_after=5s warm_up=1s steady=2s` |
| `steady`; `saturate-*` | `idle=5s steady=10s`; `steady=8s` |
| fixed concurrency | `steady=5s 'env=[DROVER_MOVE_RATE=1000000,DROVER_MOVES_MAX=4]'` |

The plots are drawn from what `--json` saves.
