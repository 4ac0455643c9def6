# Earlier figures: with deep backlogs

**This is history.** Each figure belongs to the commit that is named with it. The present ones are in [performance.md](../docs/performance.md).

A backlog costs a node no memory and no time at a restart, and between separate machines one deep queue moves as fast as a plain copy. **Where all nodes share one disk, moves miss their
targets,** and so does the tail beside a backlog that is consumed at full speed. [storage.md](../docs/internals/storage.md#backlogs-and-cold-files) says how it works, and [lab.md](../docs/internals/lab.md) defines the figures.

All runs are of `7aaf26a`, or of a commit at most half an hour later, and none had a violation. Every run that finished is listed, so some rows have only one or two.
"Raw" is plain synced TCP copies of the same bytes, in the same run. "Steady" is the same run's worst 5 s of confirm p99 before the event. The figures of `97d89e8` are earlier ones, from other machines.

| case | scenario | `97d89e8` | target | measured | |
|---|---|---|---|---|---|
| restart with a cold cache, until every queue confirms and every backlog delivers | `deep-restart` | 20 s with 4 to 8 GB | 2 s with 20 GB, and no longer than with 1 GB | one node with 20 GB: 1.71, 1.76 s. Three with 6 GB each: 2.08, 2.24 s. Three with 1 GB each: 1.70 to 2.19 s in four runs | met by one node; three are at the limit |
| memory, with 150 million messages in one queue | `deep-move` | 59 bytes a message | 512 MiB a node | 412 MiB at the peak of filling, moving and emptying; 70 to 95 MiB at rest | met |
| that queue (8.4 GB), moved on one busy machine while it is written to and read | `deep-move` | cannot move | 1.5 times raw; no stall over 200 ms | 37.8 s, 5.1 times raw. Confirms stalled for 158 ms at most, and deliveries for 8 | time missed, stall met |
| a queue of 3 GB, likewise, on one idle machine | `deep-move`, scaled | | | 16.0, 16.7, 17.6 s: 5.0 to 6.1 times raw. Stalls of 49 ms at most | time missed |
| a queue of 2.6 GB, moved between separate machines while it is written to | | | | 14.4 s. A raw copy of 2.15 GB took 12.3 s, so about 1.0 times raw. Longest stall 73 ms; p99 2.9 times steady | met, in one run |
| a rack with 6 GB of backlog, on one machine | `drain-rack-backlog` | 19.5 s; p99 47 ms | 2 times raw; p99 2 times steady | 11.4, 16.6, 18.8 s: 9.1, 6.0, 5.0 times raw. p99 66, 55, 42 ms: 2.2, 3.3, 0.9 times steady | missed |
| a rack of 48 machines with 300 GB | `deep-rack` | 28 s for 60 GB | 1.5 times raw; p99 2 times steady | | not measured |
| other queues' p99, beside 2 GB consumed at 90,000 a second | `deep-consume`, scaled | | 2 times steady | 13 to 28 ms: 2.1, 4.3, 4.5, 4.9 times steady | missed |
| disk used, 30 s after nine tenths of 2 GB were consumed | `deep-disk`, scaled | up to half is garbage | 1.2 times live, and a fixed allowance | 349 to 364 MB a node for 202 MB live: an allowance of 107 to 122 MB | met |

The machines were virtual. The rack ran alone on 32 cores, and the 150 million on 32 cores that other work kept busy. The separate machines had 2 cores each, and the other rows 8 cores for all nodes and the lab.

## Why the misses

- **A move on one disk** competes with the log's syncs, and its rate follows their latency. In one of the 3 GB runs the sync's p99 went from 7 to 15 ms, while raw, which syncs once and spares nobody, wrote 1 GB/s.
  How much of the difference is the pace, and how much the syncs of the transfer itself, was not traced.
- **The rack** has 6,000 copies to move besides its bytes. That alone takes [longer](figures-one-machine.md#moving-a-rack) than twice the raw copy, on a machine whose brokers use 17 to 19 of 32 cores beforehand.
- **Consuming** raised the sync's p99 from 3 to 14 ms. Six nodes shared one disk, three of which were unlinking files. With a store that freed little meanwhile it was 8 ms.

## What it costs other work

The commit before `7aaf26a` against that commit, in turn, on 8 cores. Cells are the median, with the range.

| | before | after | |
|---|---|---|---|
| `saturate-1-queue`, 1,000 messages a second, six runs | 169 (150 to 177) | 166 (147 to 185) | 2% less |
| `saturate-1000-queues`, likewise | 120 (115 to 126) | 117 (109 to 122) | 3% less |
| `steady` on six nodes, confirm p50 in ms, three runs | 1.99 (1.54 to 2.30) | 1.92 (1.89 to 2.11) | |
| its p99 | 4.5 (4.1 to 5.5) | 5.3 (4.6 to 5.3) | within the spread, which is too wide to show 5% |

## Power loss

Four virtual machines lost power together ten times, while queues were being spilled, consumed and drained. Before each cut, a watcher on each machine waited up to 4 s for one kind of
change to a cold file, and froze its broker at once. Brokers were caught writing three times, receiving a transfer twice, punching holes four times, creating a file once and unlinking one once.
All 148,696 confirmed messages of the twelve loads that ran were delivered, in order. Two more loads had failed to connect before the cluster was up, and so checked nothing.

The simulator cuts the power at each such call in `TestPowerFailsInEachKindOfColdWrite`, and at random in its ordinary seeds.

## To repeat

    bin/drover-lab run scenarios/deep-restart.yaml --set nodes=1 --set racks=1
    bin/drover-lab run scenarios/deep-move.yaml
    bin/drover-lab run scenarios/deep-move.yaml --set backlog.bytes=3GB --set size=4KiB --set rate=2000 --set events.0.rate=2000 --set steady=6s
    bin/drover-lab run scenarios/drain-rack-backlog.yaml --set steady=6s
    bin/drover-lab run scenarios/deep-consume.yaml --set backlog.bytes=2GB --set rate=3000
    bin/drover-lab run scenarios/deep-disk.yaml --set backlog.bytes=2GB --set backlog.largest=400MB --set size=4KiB --set rate=200
