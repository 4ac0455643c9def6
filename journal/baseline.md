# The baseline

The first whole Drover is `59c040281c63`, tagged `baseline`. Later commits are measured against it, in
[the figures of that time](figures-one-machine.md). The figures below are its first, on two virtual machines: A ran nothing else, and B was busy with other work.

48 processes in 6 racks, 12,000 queues and 12,000 msg/s on one 32-core machine; a sync took 0.17 to 0.44 ms. The goal was 5 minutes for each case.
Cells are the median (worst) of three runs. No run had a violation, or left a copy on a drained node.

| case | scenario | machine | done, s | confirm p99 in the worst 5 s, ms |
|---|---|---|---|---|
| drain a rack, all alive | `drain-rack` | A | 2.5 (2.9) | 204 (346) |
| drain it with two of its nodes killed and a staying one paused | `drain-rack-killed` | B | 5.8 (7.4) with a majority; 8.3 (10.1) for all | 70 (78) |
| add 8 nodes | `add-rack` | B | 2.9 (3.2) | 83 (99) |
| kill one, and do nothing | `lose-node-killed` | A | 1.0 (1.3) after a grace period of 5 s | 43 (129) |

In the second case 171 queues had no majority. Status named them, and they finished unaided when the paused node resumed. Latency leaves out queues while they have no leader.

It was quick, and rough. Moves came all at once, which led to [pacing.md](pacing.md). Killing the metadata leader in mid-drain made the drain
take 62 s. Idle, it used 1.6 cores.

The lab uses only public interfaces, so today's drives both commits:

    make build
    git worktree add ../baseline baseline && make -C ../baseline build
    old="--drover ../baseline/bin/drover"    # leave it out for the present commit
    bin/drover-lab run scenarios/drain-rack.yaml $old --set steady=2s --set settle=0s
    bin/drover-lab run scenarios/drain-rack-killed.yaml $old --set steady=5s
    bin/drover-lab run scenarios/add-rack.yaml $old --set steady=5s
    bin/drover-lab run scenarios/lose-node-killed.yaml $old --set repair_after=5s --set warm_up=1s --set steady=2s --set settle=0s
