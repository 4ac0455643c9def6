# One thread reads all the peers

**Problem.** After [sync-spacing](sync-spacing.md), a drain's p99 on the slower of our two machines was still 35 ms or more, and the limit there
was CPU: 48 nodes took 20 of 32 cores for 13,000 messages a second. A message makes about ten arrivals, seven of them from peers, and
each cost 140 µs and 4.6 context switches. The runtime wakes one thread to run the reader and another to take over its poll, and
the sender pays for the interrupt. With `GOMAXPROCS=1` a quarter of the CPU went away, but the drain's p99 doubled, since a collection or a login
then stops the loop.

So we tried the other design: **take the peers' sockets away from the runtime**, and poll them on one thread that keeps its processor.

Single runs of `drain-rack` on the faster machine, each with three processors a node:

| | steady cores | steady p99, ms | drain's p99, ms |
|---|---|---|---|
| a goroutine for each link, woken by the runtime | 17.5 | 7.8 | 21 |
| our own `epoll`, answering at once | 15.9 | 8.2 | 17 |
| **and rounds at least 0.7 ms apart** | 13.8 | 7.0 | 14 |
| rounds 1 ms apart | 14.1 | 9.4 | 28 |
| rounds of 0.7 ms, without a third processor for the poller | 15.1 | 9.3 | 24 |

More of the gain came from the pause than from the poller. A thread that sleeps on a clock is woken by no sender, and finds several frames for
one turn. [cpu.md](cpu.md) had guessed that this would trade latency for CPU. On a machine that is short of CPU it gave both.

Then alternately, three times each, on the slower machine (`43e8571` against `c5a6b2a`, which also has one fix to handovers). Median (worst):

| | before | after |
|---|---|---|
| retire a rack, s | 6.6 (7.7) | 3.9 (3.9) |
| its p99, worst 5 s, ms | 35 (41) | 19 (20.2) |
| steady p99, ms | 12.8 (13.4) | 10.6 (11.6) |
| steady cores | 19.6 (20.0) | 15.7 (15.8) |
| three nodes saturated, one queue, a second | 250,000 (137,000) | 262,000 (256,000) |
| and 1,000 queues | 159,000 (147,000) | 159,000 (159,000) |

The drain is quicker because its pace follows latency. Without that fix, and on a host that was short of CPU, it was 8.2 (9.1) against 5.2 (6.3) s,
and 148 (358) against 35 (38) ms.

**How it stays small.** The code that reads a link is unchanged, TLS and all. It runs as a coroutine (`iter.Pull`), which yields where it would have
blocked. The poller resumes it without the scheduler; if it has much to decrypt or must wait, its own goroutine resumes it instead.

**Only when crowded.** The first version ran every reader on the poller, and one saturated queue fell from 227,000 to 201,000 a second (noisy: the ranges
overlap), probably because a long turn kept the other links from being decrypted. It also raised idle CPU from 0.6 to 1.0 cores. Now nothing changes
until ten links are heard within 16 ms. A cluster of ten nodes or fewer hardly ever pauses, and a lone publisher on three nodes could not be told from before
(743 and 811 a second, against 937 and 811).

**What it costs.** In a busy cluster with CPU to spare, each of three hops between nodes waits 0.35 ms on average. A node takes one more than `GOMAXPROCS`.
It makes raw system calls, and relies on the runtime's signal to get its processor back, or else on a limit of 4 ms.

**It saved nothing on real machines.** In the headline a node took 0.42 to 0.44 cores, as it had before. The gain may belong only to many nodes on one machine.

**Tried, with no gain that three runs could show:** keeping goroutines between syncs, so that their stacks need not grow again (15.9 cores against 15.8).
Neither that nor the first version of the poller was committed, so their code is gone.
**Not tried:** clients' sockets on the poller. They are two arrivals in ten, but need deadlines and writes that wait.

## What it costs an idle cluster

Idle CPU of 48 nodes with 12,000 queues was 0.62 cores before the poller, and 0.92 in the final runs. To trace that we ran `steady` with
`idle=5s steady=1s rate=100 connections=48`, in turn on three builds of `7ec943e`. Disks were in memory, and other work shared the machine.

| | idle cores | context switches a second |
|---|---|---|
| as it is | 0.85, 0.83, 0.80 | 29,700, 30,100 |
| the poller never counts as crowded | 0.75, 0.81, 0.69 | 29,900, 31,600 |
| links are read without the poller | 0.60, 0.60, 0.59 | 20,000, 20,500 |
| the commit before the poller (`10b3471^`) | 0.59 | |

So it is all the poller's, and mostly its quiet path. The runtime wakes the poller's goroutine, which readies the link's, and for that the runtime wakes a second
thread: 10,000 more switches a second, for about 9,000 heartbeats. In `perf`, `futex` rose from 7% to 15% of the samples. The rest, which these runs can hardly
tell from noise, would be heartbeats that arrive together and pass for a crowd.

**Left as it is.** It is 0.005 cores a node. The cure would be to run a lone reader on the poller's thread, but that is near to what slowed one
saturated queue in the first version, so it needs every measurement above made again.

## The lab was part of the tail

At 60,000 messages a second, p99 was 10 to 13 ms in most seconds, and 30 to 40 in every fourth. The lab's own sends were then 16 ms late: it was
collecting garbage, on all 32 cores. With four times the headroom a 10-second run had a p99 of 12 ms against 28. That makes the pause rarer, and not shorter, so measure
for 20 s or more. Figures from before `c5a6b2a` include the more frequent pauses; the baseline is always driven by the present lab.
