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

Prefetch is 100 unless stated. The last row is `go test ./internal/queuehost -run SlowQueue -v`. For the
others, change `ackDelay` in `internal/session` and `internal/queuehost`, or the conditions that make an ack
urgent (`Delivery.Settle` and `scan`). These are counts of entries. What they save in CPU on a real cluster
has not been measured here.

**Why it slows no consumer.** The gateway sends acks at once when more than half of a consumer's prefetch is
in use, and before any other command. The leader logs them at once when a message is ready. With prefetch 1
the held ack is in the same entry as the next publish, ahead of it, so that message is delivered with no
extra wait. That is why the leader's delay matters most: it is the only one that helps at small prefetch.

**The price.** A gateway that crashes loses up to 500 ms of acks, and those messages come again, flagged. An
election loses none, because the gateway keeps them until they are applied. The count of unacked messages
can be a second old. A longer delay would help only queues that are too slow to cost much.

Rejects and requeues are never held: someone is waiting for those messages.
