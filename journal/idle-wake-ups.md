# An idle node's wake-ups

## The problem

Forty-eight idle nodes with 12,000 queues were seen to use 3.5 cores, where v0.5.0 used 2.2. The target is 2. We did not have the scene of that measurement, so we looked at three states.

| state | what a node does | cores of 48 nodes |
|---|---|---|
| the first second after the last declare | forms shelves | 3 to 4.6 |
| the next 10 s | sends four heartbeats a second on each of 40 links | 1.4 on a quiet machine; up to 3.0 on a crowded one |
| after that | sends one | 0.9; up to 2.1 |
| with 100 MB of backlog on each node, from 20 to 30 s after the start | scrubs, for about 20 s in every two minutes | 0.05 to 0.1 for each node, measured on six |

The queues are not the cause. All chores on the loop are a tenth of an idle node's profile. The rest is waking up: the runtime's scheduler is 29%, its monitor 16%, and writing heartbeats 15%.
So the figure follows what a wake-up costs on the host, and the same build differs by a factor of two between days.

## What each change gained

Three clusters ran side by side on one quiet 32-core machine, once, and were measured for 5 s and then for 4. The host withheld 3 s of CPU.

| | busy links: cores | context switches of a node in a second | idle links: cores | switches |
|---|---|---|---|---|
| before | 1.37 | 572 | 0.86 | 390 |
| **fewer wake-ups off the loop** | 1.18 | 435 | 0.76 | 282 |
| and heartbeats that answer each other, not kept | 1.13 | 388 | 0.69 | 247 |

The second row is two changes, which were not measured apart.

- **The thread that measures stops stays in the kernel.** It came back to Go ten times a second, and each return woke the monitor and a spare thread.
  It now returns when a sleep was 5 ms too long, or once a second. Under a quota it returns each time, as before, to read the cgroup.
- **The chores off the loop end their periods together.** Seven timers woke the process 15 times a second, and now do four times.

The scrub reads as many bytes as before, as soon and as often. It had four needless costs.

| it | now |
|---|---|
| synced each cold file before its first read, with a flush of the device | skips those that this run has written and synced |
| read into a new buffer and stripped the checksums, so it made 8 MB of garbage a second | uses a pooled one |
| took steps of 256 KiB | takes 512, which [a log does not feel](sharing-a-disk.md) |
| had the scheduler look every 20 ms whether its limit allowed a step | has it sleep until then |

Two clusters of three nodes, with 95 MB on each, ran side by side on two crowded cores, once. In 45 s that held the first pass they took 0.102 cores before and 0.075 after, with 683 and 446 switches. That includes the changes above.

## Heartbeats that answer each other

[The patch](idle-wake-ups.patch) has one end of a quiet link send its heartbeats in answer to the other's. A link has as many frames as before, and in the simulator only half of them wake a node. A silent peer is found as soon.
It gains 4 to 9% of an idle node, and nothing under load. That is too little for a second rule of timing in the detector, with exceptions for trunks, crowds and distance. It also changed the outcome of a test of shelves after a cut, at one seed, which we did not trace.

- **"Whichever end's heartbeat is due can answer"** was wrong. The ends then swap roles, the one that gives its role up hears nothing new for over 0.3 s and asks, and that swaps them again. It made 7 to 30% more frames.
- At a round trip of 240 ms even fixed roles made a quarter more frames, so the patch stops at 100 ms.
- The patch also keeps the two ends of an idle link from asking each other in turn. In the simulator that gives a link 1.3 to 1.5 frames a second each way in place of one. On real processes it is 3% of the writes.

## What stands in the way

An idle node still wakes for 20 ticks and for 60 to 150 heartbeats a second, at about 100 µs each on these virtual machines. Fewer of either would find a fault later.
