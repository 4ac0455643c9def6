# Limits: one kind of account for all that a client can cost

An independent attack froze a cluster with one message, and took nodes past 4 GiB in four ways, one of them an ordinary broadcast.
Each sample had a small fix. The cause was that nobody had listed what a client can make a node hold or compute.
[docs/limits.md](../docs/limits.md) is now that list. This entry overturns "back-pressure is one number" in [gateway](gateway.md).

## Why not one number

The gateway's budget counted a message once, where it arrived. But a broadcast is one allocation there and a thousand copies further on, a dead
letter has no connection, and a backlog is read on another node than its consumer's. One account for all of these would also deadlock: deliveries
would wait for memory that only their own acknowledgements can free.

So there is one *mechanism*, `fair.Account`, and an account at each place where copies are made. The same type bounds input for a turn, routing
work and requests to the metadata. Its rule has two levels, since an allowance for each connection is no bound: 64 KiB times 10,000 is 640 MB.

A broadcast is paced where sessions send, and not in the broker. Each queue's order is then kept for nothing, and dead letters and
transactions are paced by the same code.

## The slowest copy

A sender's window ends when a majority has the message. With a window of 1/48 of memory, a generated flood (seed 2: fan-out and dead-lettering among
many queues) left about 370 MB waiting for one node's disk, and as much again in the frames that it had come in.

| on three nodes of 1 GiB, one run each | peak | live heap | bystander's worst confirm |
|---|---|---|---|
| window of 1/48 | 1,508 MiB | 1,174 MiB | 8.1 s |
| and a follower refuses appends once 1/16 waits for its disk (`6e2c8c3`) | 874 MiB | 718 MiB | 6.3 s |
| window of 1/128; it refuses only at 1/4 (kept) | 807 MiB | 687 MiB | 2.5 s |
| and dead letters pay for their copies when they are planned | 805 MiB | 572 MiB | 1.5 s |

Refusing early only moved the memory: leaders read the entries again, and 440 MB sat in their read buffers and send queues. The smaller window
works because a node that lags also leads some of the queues, and so fills the senders' windows by itself. In a larger cluster it may not, which is why the last resort stays.
(The latencies in this table include the lab's own delays: see below.)

## What went wrong on the way

- **The first brake froze the loop itself.** A waiter that had been granted memory asked for it again, was refused because of the others' deposits, and
  gave its own back, which woke the next, all within one turn. The generator's second seed found it: 4 GB in a minute. Now nothing that was granted is asked for again.
- **A stalled queue's share of the window was first forgiven after 5 s.** Under overload that is positive feedback: the slower a node, the more it is sent.
  It is now forgiven only when the session loses its leader or gives up.
- **The simulator, given nodes with very little memory, found two more,** in about one seed of 900. A link that its own refund admitted to a read lost its wake-up,
  and delivered nothing more. And the sending window could part a closing channel's Cancel from its Release, so that a delete "if unused and empty" dropped
  unacknowledged messages. Now only messages wait for that window.
- **Light holders could starve a heavy one,** by keeping the account between once and twice its limit. Found by reading.
- **Busy readers crowded out the loop.** Go shares processors among goroutines, so 200 sockets that always have input put the loop 201st. They now wait in line.
- **Half of the bystander's delay was the lab's.** It shared a process with the attackers. For one seed it saw 5 s while `curl` got answers in 20 ms, and no turn of
  the loop took 128 ms. In a process of its own it saw 0.5 s.
- **A trail stops cycles, but bounds nothing.** Twelve queues that dead-letter to each other have 11! paths from the first that visit none twice. The product of
  the fan-outs now travels with the message. Beyond 1,000 it is quarantined and not dropped, since the bound is ours and not the application's.
- **Closing a connection was quadratic** in a queue's state machine: a scan of all deliveries for each consumer, on every copy. Found by reading.

## Limits that count over the cluster

Counts that are broadcast are a second old, so a client that connects to each node in turn passes any limit. An entry in the metadata for each connection is
exact, but costs a sync and must be cleaned up after a crash. A round trip to the leader's soft state is exact while it leads, costs nothing without
limits, and heals in a second. We reasoned this, and built only the last.

## Results

Three nodes of two processors, each in a cgroup of 1 GiB, on a shared 32-core machine whose load average was 80 to 130. One run of each, at about `25f3524`:

    drover-lab abuse --cgroup DIR --duration 10s
    drover-lab abuse --cgroup DIR --duration 8s --runs 20

| | peak memory | bystander's worst confirm | worst first login | broken |
|---|---|---|---|---|
| the 15 attacks that once worked | 807 MiB | 0.53 s | 0.51 s | none |
| seeds 1 to 20 | 807 MiB | **1.48 s and 1.08 s** (seeds 2 and 7); under 0.9 s in the rest | 0.25 s | none |

100 messages of 100 KiB to 1,000 queues were confirmed and consumed in 80 s, and one of 16 MiB to 200 in 25 s. In an earlier run, with the bystander still in
the attackers' process, the latter missed the target of 1 s, with 1.45 s. At `97d89e8` the same lab took a node to 2.0 GiB with HTTP headers, and to 6.5 GiB with unfinished messages, in 6 s.

Seed 2 also has the least room: 611 MiB were live, and the alarm that blocks all publishers is at 665. Processor time and the disk have no share for
each vhost, so the next step for both is to schedule a turn's Raft work by tenant.

Saturated throughput did not change. Three alternating runs of 6 s on a 32-core machine, `e40d90a` against `cb04b58` (which also has the cold files):

| `drover-lab run`, thousands of messages a second | before | after |
|---|---|---|
| `scenarios/saturate-1-queue.yaml` | 122, 266, 278 | 247, 272, 256 |
| `scenarios/saturate-1000-queues.yaml` | 136, 160, 156 | 155, 161, 144 |

The host was busy during the first run.
