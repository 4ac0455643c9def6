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
