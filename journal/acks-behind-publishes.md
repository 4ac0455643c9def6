# Acks wait behind the publishes before them

## The problem

A worker takes a job, publishes its result without confirms, and acks the job. An independent check ran that on real processes, and afterwards looked for each job in both queues.

| fault | jobs in neither queue | RabbitMQ 4.2.5 |
|---|---|---|
| The result's queue has no majority for 45 s | 147 of 550 | 0 |
| The metadata has no majority for 20 s | 63 of 300 | 0 |
| One disk is full, and the worker's node restarts | 500 of 500 | 0 |

The worker saw no error in the first two. There were three causes. A publish was given up after 30 s, or 10 s without the metadata, and without confirms nobody heard so.
An ack waited only for word that the exchange existed, and only for 2 s. And on a blocked connection acks passed the publishes on purpose.
A crash of the worker's node lost jobs too, whenever the ack had reached its queue and the result had not.

## The rule

An ack or a reject takes effect when every earlier publish of its channel is saved, has no route and is not mandatory, or has had its nack or return written to the socket.
`broker/gate.go` counts, and `broker/settle.go` acts. Nothing that nodes send or store has changed, so the rule needs no cluster version.

That replaced the guess of which publishes might still be refused (`mayRefuse`, `uncheckedThrough`, `refusedAt`), the timer that let an ack count after 2 s, and the gateway's three conditions for passing a publish.

## Options

**Close the channel at the first publish that is given up, and hold no ack.** The acks of the 30 s before that have counted by then. Not built.

**Hold an ack only until its publishes have reached their sessions,** as RabbitMQ does in effect. It costs nothing, and loses the jobs in flight when the node crashes. Not built.

**Keep a flag for each unanswered publish.** One stalled publish would make that list grow with all later ones, for as long as the outage lasts. The gate keeps one count for each waiting ack instead, so a channel that only publishes pays two increments.

**Undo the waiting acks at once when a connection ends.** That would delete the last timer, and the barrier that keeps a reconnecting worker from overtaking. But a script that takes one job, publishes, acks and exits without a close
would get the same job for ever. So those acks get 2 s. Unlike the old timer, this one ends with the safe outcome.

**Undo an ack behind any nack.** A worker with confirms and several jobs in flight would see finished jobs again because another job's result met a full queue. It has been told, so the ack counts once the nack is written.
The ping that fenced consumers use would prove more, but takes at least 25 ms.

**Close the channel whenever a full queue refuses an unconfirmed publish.** That breaks publishers who rely on `reject-publish` to shed load, as they can with RabbitMQ. The channel is closed only when an ack follows, since only then is something else lost.

**Close it whenever a deleted queue leaves a publish in doubt.** Every responder would lose its channel when a requester's node died. If the name means no queue now, the message has gone either way, so it counts as unroutable. Direct replies are treated alike.

**Hold requeues too.** A requeue settles nothing, and a stalled worker should be able to hand its jobs back. They go at once.

**Make every method wait for the acks before it.** A worker that uses `basic.get` would then wait for two commits in turn. Only a reject needs that, or a delete could take the queue before the dead letter was made.

## What it costs

To be measured.

## Attack

An independent check ran pika against real nodes, and v0.3.0 beside them where that could tell a regression.

| what it tried | result |
|---|---|
| Ten kinds of worker (prefetch 1 to 200, multiple acks, gets, rejects, transactions, confirms, mandatory, a result for its own queue, a full `reject-publish` target), in 3,855 connections that hung up or closed at random, through 30 kills, stops, pauses and rounds of maintenance | All 120,000 jobs had a result. None came twice unflagged. |
| Publish, settle, close and count at once, in 180 combinations, four times each | All counts and delivery counts were exact. |
| 100 scripts that take a job, publish, ack and exit without a close | No job came again. |
| Consumer timeouts of 3 s, on the queue and on the consumer, while the acks were held for 25 s | None fired. |
| The loan of prefetch: 24 workers that settle out of order, half of them through pauses | None held more than its prefetch, stalled or got a repeat. |
| 12 publishers to a queue that is out, under a memory limit of 512 MiB | About 100 MiB were used, and other clients went on. Six that had no heartbeats and were killed kept their connections for the remaining minute. In v0.3.0 those went within 50 s. |
| A backlog that fills a vhost or the disks | [Workers stop for good.](bug-workers-cannot-empty-what-is-full.md) |
| A requester whose node dies | [Its responder stalls for up to a minute.](bug-dead-requester-stalls-its-responder.md) |
| A publisher to a hash exchange, or one with an alternate, whose subscribers come and go | Its channel was closed with 406, 132 times for 119 subscribers, and never in v0.3.0. Fixed: that now needs an ack to follow, as after a full queue's refusal. `TestASubscriberThatLeavesDoesNotCloseAChannelThatOnlyPublishes` |

It tried no power cut, and no worker in a drain.
