# No simultaneous garbage collection in a drain

**Problem.** A move allocates about 230 KB on the four nodes that it concerns. Each node allows its heap 40 MiB or 40% of growth, and a drain uses
that up on all nodes within the same second. A slow follower delays no confirm, but here a queue's three copies are all slow at once.
In an earlier trial with 30,000 queues on 10 cores, no collection at all during the drain took it from 7.3 to 8.4 s down to 5.7 to 7.1 s, and its p99 from 46 to 63 ms down to 28 to 38.

| option | why not, or why |
|---|---|
| A higher `GOGC` at all times | Every idle node would pay for it in memory. |
| A fixed allowance while some node is draining | It misses joins and repairs, and gives a cluster of ten queues as much as one of a million. |
| Follow the rate of allocation, as for busy nodes | That rate is sampled once a second, by when the first collection has begun. |
| **64 KiB for each move that the node hears of** | The record arrives before the garbage, and the allowance is in proportion to it. |

The allowance is at most four times the live heap (160 MiB for a small one), and an eighth of the memory limit. Each second, one node in sixteen collects and gives its allowance up,
so the collections are spread without a timer and without any agreement. The node collects *before* it lowers its goal, because Go makes
allocating goroutines do the marking when the heap is beyond its goal, and the loop is such a goroutine.

## What it gains by itself

With 12,000 queues on 48 nodes, nothing that we could measure. These are runs of `drain-rack` on a quiet 32-core machine, where the steady p99 was 11 to 12 ms.

| | done, s | p99, ms |
|---|---|---|
| before | 3.00, 3.00, 2.58 | 120, 62, 58 |
| with the allowance, cheap status and events in place of timers | 2.83 | 56 |
| those and one deadline | 1.78 | 85 |
| the same without the allowance | 1.79 | 58 |

A later pair of runs had 1.73 s and 66 ms with it, and 1.68 s and 63 ms without. At that size a heap is small, and the tail is that of the metadata leader's loop. We kept the allowance for larger heaps, on the strength of the earlier trial.
