# How fast to move

**Problem.** The first rack drain under load (48 nodes on one machine, 12,000 queues, 12,000 messages a second)
took 3 s, and confirm p99 went from 9 ms to 140-290 ms. We wanted 10 s and 20 ms.

The figures in this entry are single runs of `scenarios/drain-rack.yaml` on a shared 32-core machine, used to choose
the next step. [the figures of that time](figures-one-machine.md) has the repeated ones, and the plot against concurrency.

## A window, or a rate

| admission, per leading node | done | p99, worst 5 s |
|---|---|---|
| an adaptive window of 2 to 64 moves (in `baseline`) | 3.0 s | 293 ms |
| an adaptive rate, from 16 moves a second | 6.1 s | 41 ms |
| and short turns on the metadata leader | 5.0 s | 36 ms |
| and no queues led by the metadata leader | 3.7 and 5.1 s | 31 and 19 ms |

The design called for a window like TCP's, and we expected to have to open it. The second-by-second timeline showed the
opposite: nearly the whole rack moved in *one second*, before a single latency sample had come back. A short queue moves in
about 30 ms, so even one move at a time on each node is 1,600 a second, more than a busy shared disk can hide. A window cannot
go below one; a rate can. The rate grows by 12% every 100 ms while mean commit latency is within a fifth of the node's
quiet level, and is cut to 60% when it is half as much again.

A feedback loop can be fooled by latency that moves did not cause. So the rate has a floor that finishes the node's share in
about 25 s.

## The rest was one node

Logging every turn over 8 ms showed that nearly all were on the metadata leader, which also led its share of queues.

- It applied 2,000 placements an entry, in 60 ms. Now it is 150, or two per node in a larger cluster.
- While anything was unsettled it asked every queue for a report. At 100,000 queues that took 350 ms every ten seconds.
  Now it asks only when nothing is progressing.
- In a cluster of 16 or more it leads no queues. A slow *follower* delays no confirm. This costs about 250 handovers each time
  the metadata leader changes.

Snapshots came next: the metadata's held a loop for 30 to 110 ms at 12,000 queues and up to 500 ms at 100,000, and a deep queue's for
about 70 ms a million messages. They are now [coded off the loop](snapshots-off-the-loop.md).

**Left:** the longest turns are the metadata leader's again. When the drain moves that role, the new leader builds its views (12 ms at
12,000 queues) and hears every node's full report in a few turns of 30 to 50 ms, before it has handed over its own queues. And the entry
that starts a drain reassesses every queue of the rack at once: 9 to 46 ms, and 157 ms at 100,000 queues.

## Bodies

| intake, per receiving node (6 GB of backlog) | done | p99, worst 5 s |
|---|---|---|
| a window of 256 KiB chunks | 18.4 s twice | 106 and 44 ms |
| bytes a second, tied to the same rate, in chunks of 10 ms | 26.3 s | 43 ms |

This one is less clear. Forty receivers share one disk here, and the raw copy takes 11 to 14 s. With the window, the *median*
confirm took 11 to 17 ms for the first seconds; with the rate it stayed under 6 ms, and what remained in the p99 was the snapshots
above. We kept the rate, since the job is to move unnoticed, and paid 8 s for it.
