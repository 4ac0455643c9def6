# One thread brings a loop all of its events

**Problem.** In `steady` nearly every message has a Raft entry of its own, and 48 nodes took 17 cores for 13,200 messages a second: 1.3 ms each. Three nodes at 500 a second took a whole core.
The aim was 0.6 times that CPU, and 0.75 times the median confirm at light load.

A profile of the whole of a quiet 32-core machine gave, in cores:

| | before | after |
|---|---|---|
| Go's scheduler: waking threads, looking for work, its poll, its timers and its monitor | 2.9 | 0.9 |
| the poller's own waits | 0.5 | 0.6 |
| frames between peers: system calls, TLS, `transport`, `peer` and `socket` | 5.4 | 5.1 |
| the log's writes and syncs, in the kernel | 1.4 | 1.5 |
| Raft, `multiraft`, `wal`, queues, sessions and the gateway | 3.2 | 2.9 |
| the lab | 3.7 | 2.1 |

Only the peers' links were on the [poller](polling.md). A client's bytes, a timer and the start of a sync each went through Go's scheduler, which wakes two threads for each.

## What was built, and what each part gains

- **Timers** are a `timerfd` in the poller's epoll set.
- **Clients without TLS** are read by the poller, as coroutines. For that `socket` now has its own deadlines and waits for room. Each such connection has one more goroutine.
- **A worker waits on a futex for the next sync,** and gives up its processor before `fdatasync`, so the runtime's monitor has nothing to take back. That uses two functions of the runtime through `go:linkname`.
- **Any busy poller keeps its processor and runs the readers,** where only a crowded one did. Heavy readers, and the turns of a loop that is over half busy, still get threads of their own.

These are single runs of `steady` for 4 s, in this order, all driven by the same lab. The host took up to 4% of the CPU.

| | cores | p50, ms | p99, ms |
|---|---|---|---|
| all of it, as the fresh machine's first run | 14.85 | 9.1 | 20.9 |
| before | 16.69 | 8.0 | 15.7 |
| **all of it** | 13.85 | 6.5 | 11.6 |
| and the end of a sync handled on the poller's thread | 13.92 | 8.9 | 19.8 |
| and huge pages for the heap | 13.46 | 6.5 | 12.5 |
| and no pause between crowded rounds | 15.09 | 5.7 | 12.9 |
| and no gap between a link's frames | 13.78 | 6.1 | 10.7 |
| **all of it,** profiled | 13.83 | 6.1 | 11.1 |
| without the clients | 14.89 | 6.8 | 12.7 |
| without the timers | 16.02 | 9.3 | 18.0 |
| without the worker | 14.77 | 6.3 | 13.3 |
| all, and no spacing of syncs | 14.32 | 5.9 | 9.5 |
| before | 16.94 | 6.1 | 15.8 |
| all, with syncs ending on the poller, no gap and huge pages | 13.65 | 6.1 | 26.4 |

| two runs each | before | after |
|---|---|---|
| 3 nodes, 500 a second: cores | 1.01, 1.04 | 0.62, 0.62 |
| its p50, ms | 1.60, 1.62 | 1.42, 1.42 |
| its p99, ms | 2.6, 2.7 | 2.4, 2.4 |
| 1,000 saturated queues, thousands a second | 183, 168 | 180, 160 |
| one saturated queue | 284, 277 | 290, 281 |

**So `steady` takes 0.82 times the CPU, and light load 0.6 times the CPU and 0.88 times the median. Both aims are missed.**

## Wrong guesses

We had expected one thread to keep the caches warm, and so to make all the other code a quarter cheaper too. It became a tenth cheaper. Code still runs several times slower than at saturation:
a TLS record of 1 KiB costs about 4 µs. A node sleeps between rounds, and our guess is that its virtual core has run other work by the next. Huge pages gave 3%, so it is not mostly the TLB.

We had also expected that to end syncs on the poller's thread would save the moving of the loop's memory between cores. It saved nothing, and cost a wait for the next round.

What is left is seven frames and about two syncs for a message. Only fewer of those would reach the aim.

## The lab

The client library passed each message through seven goroutines. The lab now writes publishes and reads deliveries itself, which took it from 3.7 cores to 2.7 with the same brokers.
It also no longer needs two goroutines for each consumer. Backlogs, `basic.get` and everything else still go through the library.
