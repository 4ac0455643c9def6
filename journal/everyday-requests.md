# RPC, reads and prefetch, beside RabbitMQ

**The problem.** An independent comparison found that everything Drover did went through a log and waited for a sync, even where
RabbitMQ touches no disk. And a default Celery worker stalled behind its countdown tasks.

`go run ./compare/everyday URL...` gave these medians, in ms. Each is the middle of three runs, with the worst in brackets. RabbitMQ 4.0.5 had one
node; Drover had three, with 2 ms added to each sync. Other work kept the machine busy, so trust the ratios more than the times.

| | RabbitMQ | `97d89e8` | now |
|---|---|---|---|
| RPC over exclusive queues | 0.55 (1.20) | 5.4 (6.3) | 0.37 (0.66) |
| RPC with direct reply-to | 1.13 (1.26) | 6.2 (6.4) | 0.59 (0.65) |
| a new reply consumer, and its cancel | 0.83 (0.86) | 21.6 (22.9) | 0.41 (0.44) |
| passive declare of a replicated queue | 0.37 (0.52) | 3.4 (3.9) | **0.64 (0.81)** |
| empty get | 1.24 (1.53) | 3.7 (3.9) | 0.78 (0.83) |

The target was 1.5 times RabbitMQ. **The passive declare misses it, at 1.6 to 1.8,** because the leader first asks its followers whether it still leads.

## Reads

A lease would save that round trip, but a paused leader would then give a stale answer. Raft's ReadIndex would need the quorum rules, reserves
included, in one more place. So a *peek* waits for **all** copies that may vote, and on any doubt the question goes through the log as before. The worst
that this shortcut can cost is 50 ms.

## Temporary queues

| option | why not |
|---|---|
| A second, in-memory kind of queue | Every feature twice, and it could not move in a drain. |
| Skip the sync, and delete the queue when its node restarts, as RabbitMQ does | Non-durable queues had outlived a restart, and somebody may rely on it. |
| **Skip the sync while the group has one member** | After a crash the log may be shorter than what sessions have counted. They already knew how to start over after a recovery, so the leader announces the same. |

At first a transient queue with a dead-letter exchange still synced. That broke amqp091-go's own `TestDeclareArgsRejectToDeadLetterQueue`, which rejects a
message and tries ten gets: the gets had become quicker than the letter. Now such a queue skips the sync too, flags its letters after a crash, and
gets the exchange's lease when it is declared. An application that polls so few times for a *durable* queue's letter can still lose that race.

Direct reply-to had been an exclusive queue for each consumer, which cost two metadata entries and an election. A pool of ready-made queues would have kept
replies through a reset link, but only moves that cost. It is now one message to the requester's node, at most once, as in RabbitMQ.

## Prefetch

I had expected that a later `basic.qos` reaches running consumers in RabbitMQ. It does not, unless it is global: `TestQosIsRabbitMQs` has the counts.
Kombu sends the global flag only to a product named RabbitMQ, and expects any other to treat every count as the channel's.

| option | why not |
|---|---|
| Let every count reach running consumers | Breaks "qos 10, consume A, qos 1, consume B", which RabbitMQ's documentation recommends. |
| Call ourselves RabbitMQ | Untrue, and others would conclude more from it. It is a setting. |
| **Treat the counts of `py-amqp` as global** | |

Behind 30 countdown tasks, a task of Celery 5.5 now starts after 2 to 4 ms, against 1 to 3 with RabbitMQ. Before, it had not started when the run ended.

To share one count exactly among queues would take an entry in each of them for every message. To let each queue fill it, and hold the excess, would hide
messages from idle workers for as long as a task takes. So the excess is held for 250 ms, and then given back.

## Acks that showed as unacked

Acks wait for company for up to a second, so a healthy cluster always showed hundreds. Sending them at once costs a frame for each message. Leaving
young deliveries out of the count can show an empty queue that is not, and an autoscaler acts on that. So a leader asks its gateways, at most every 4 s.
