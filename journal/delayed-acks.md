# Delayed acks: one log entry a message

**The problem.** The average queue sees five messages a second, so nothing batches by itself. Delivery needs
no entry, because applying a publish assigns it. That leaves the publish and the ack, and an entry costs
three disk writes and at least four Raft messages. Nobody waits for an ack, so it can ride with the next
publish.

**Where to hold it.** The publisher is usually on another gateway, so only the leader can put the two in one
entry. But only the gateway can save the messages that carry acks and their replies. We tried each.

Log entries a message, over 1,000 Poisson arrivals in simulated time, with a consumer that acks at once:

| acks are held | 1 msg/s | 5 msg/s | 5 msg/s, prefetch 1 | 100 msg/s |
|---|---|---|---|---|
| nowhere | 2.00 | 2.00 | 2.00 | 1.98 |
| at the gateway, 500 ms | 1.67 | 1.29 | 2.00 | 1.02 |
| at the leader, 500 ms | 1.59 | 1.10 | 1.10 | 0.99 |
| at both, 100 ms each | 1.82 | 1.41 | 1.62 | 0.99 |
| **at both, 500 ms each** | **1.44** | **1.03** | **1.10** | **0.99** |

Prefetch is 100 unless stated. The last row is `go test ./internal/queue/queuehost -run SlowQueue -v`. For the
others, change `ackDelay` in `internal/queue/session` and `internal/queue/queuehost`, or the conditions that make an ack
urgent (`Delivery.Settle` and `scan`). These are counts of entries. What they save on real
processes is [below](#on-48-processes).

**Why it slows no consumer.** The gateway sends acks at once when more than half of a consumer's prefetch is
in use, and before any other command. The leader logs them at once when a message is ready. With prefetch 1
the held ack is in the same entry as the next publish, ahead of it, so that message is delivered with no
extra wait. That is why the leader's delay matters most: it is the only one that helps at small prefetch.

**The price.** A gateway that crashes loses up to 500 ms of acks, and those messages come again, flagged. An
election loses none, because the gateway keeps them until they are applied. The count of unacked messages
can be a second old. A longer delay would help only queues that are too slow to cost much.

Rejects and requeues are never held: someone is waiting for those messages.

## On 48 processes

Commit `c93847c` is the eager side, and the next one reverts it. Its changes to `session` and `queuehost` send and log every ack at
once. Its change to `multiraft` sends every commit notice at once, where we let it ride on the next append for up to 500 ms.
Each half was also built alone. All four builds were made on top of `bd59499`, and ran in turn, three times each, on a shared
32-core machine with our processes at top priority. A sync took 0.14 to 0.45 ms. Each cell is the **median (worst)**.

    drover-lab run scenarios/steady.yaml --set idle=0s --set steady=10s --drover BUILD

| for each message | both delayed | eager notices | eager acks | both eager |
|---|---|---|---|---|
| log entries | **1.07** (1.07) | 1.06 (1.11) | 1.64 (1.67) | 1.59 (1.60) |
| Raft messages | **4.9** (5.0) | 8.5 (8.9) | 7.0 (7.1) | 12.8 (12.8) |
| writes to peers | **6.9** (7.4) | 9.7 (9.9) | 9.7 (9.8) | 12.9 (13.3) |
| CPU, µs | **1,329** (1,381) | 1,367 (1,436) | 1,453 (1,525) | 1,562 (1,565) |
| confirm p50, ms | **3.6** (4.1) | 4.4 (4.9) | 4.8 (4.9) | 6.9 (6.9) |
| confirm p99, ms | **11.4** (11.6) | 13.7 (21.8) | 13.6 (14.5) | 18.8 (20.2) |
| delivery p99, ms | **11.5** (11.8) | 13.8 (22.1) | 13.8 (14.7) | 19.2 (20.4) |

The first three rows are the growth of `drover_raft_proposals_total`, `drover_raft_messages_total` and `drover_peer_writes_total` over
8 s, summed over all nodes, and divided by that of `drover_messages_confirmed_total`. No run had a violation.

Delay beats both eager on every row, delivery latency included, since nobody was waiting for what is delayed. But **it saves far less CPU than
the counts suggest**: 2.6 times the Raft messages cost only 18% more. The likely reason is in [cpu.md](cpu.md): at this rate the cost is in
waking threads, and a busier node does more for each wake-up. The CPU for eager notices alone overlaps the range of the delayed runs. Eager
acks cost 1.6 entries and not 2, because on the busiest queues an ack finds company without waiting for it.
