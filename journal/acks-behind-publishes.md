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

With the rule alone, a job takes two commits in turn: the result's, and then the ack's, which makes room for the next job. Before, the two ran side by side.

The promise concerns only the ack, so the next job need not wait. While an ack waits, the session **lends** its consumer one more of prefetch, up to as much again as it has (`session/loan.go`).
The client never holds more than it asked for. The loan is the existing command `Throttle`. A steady worker's loan does not change, since each ack goes to the queue as the next one begins to wait.
An ack that has passed goes at once if that gives a short consumer room. Otherwise it waits for company like any other, and nothing waits for it.

**On simulated time,** in jobs a second. Three nodes with links of up to 0.5 ms and disks of up to 1 ms, a backlog, and a worker that takes no time. Seeds 0, 1 and 2, with the rule or the loan taken out by an overlay:

| | prefetch 1 | prefetch 100 |
|---|---|---|
| acks do not wait | 540, 542, 540 | 25,599, 26,420, 27,774 |
| the rule alone | 299, 301, 298 | 20,877, 20,209, 20,681 |
| **the rule and the loan** | **506, 504, 494** | **26,429, 25,727, 24,821** |

So the rule alone costs 45% and 22%, and with the loan 7% and 3%. What is left is probably that a job waits for the slower of two commits.

**On real processes,** three nodes and the worker on three cores, the builds in turn. Other work kept the machine's load at 70 to 115 and shared its disk, so runs of one build differ by a factor of up to three.

    go test ./interop -run XXX -bench 'Worker/prefetch=1$' -benchtime 2000x -worker.binary BUILD
    go test ./interop -run XXX -bench 'Worker/prefetch=100' -benchtime 50000x -worker.binary BUILD

| series | build | prefetch 1 | prefetch 100 |
|---|---|---|---|
| 1, with 3,000 and 100,000 jobs | `4debcfc` | 233, 407, 216 | 11,482, 9,294, 7,517 |
| | the rule alone | 170, 225, 142 | 6,207, 6,909, 5,987 |
| 2 | `4debcfc` | 492, 287, 454 | 13,305, 8,733, 10,338 |
| | the rule alone | 280, 101, 201 | 8,138, 5,853, 4,742 |
| | the rule and the loan | 385, 407, 266 | 9,434, 11,275, 5,300 |
| 3 | `4debcfc` | 133, 328, 447, 374, 364 | 7,121, 5,397, 9,203, 12,336, 13,650 |
| | the rule and the loan | 216, 214, 403, 362, 404 | 8,505, 10,179, 11,533, 12,066, 12,724 |

The rule alone was slower in all twelve pairs. With the loan, the medians of eight runs are 373 against 369 at prefetch 1, and 10,727 against 9,771 at 100. That difference is within the noise, which could hide a cost of 20%.

A `Throttle` used to make an entry at once, so a slow worker's loans would have added two entries to each job. The leader now lets it wait for company, like an ack, unless a message is ready. A caller that waits for its answer sends a `Skip` behind it.
An older leader still logs it at once, and an older gateway may get its answer 500 ms late. Neither changes what is logged or applied.

**Not built:** to subscribe with twice the prefetch, and keep the surplus at the gateway. It needs no command, but a busy worker with a prefetch of 1 would keep a job from an idle one.

## What went wrong

The first loan sent its `Throttle` ahead of the next `Settle`, whether it grew or shrank. If a worker requeued one job and acked another in the same turn, a later job took the room before the requeued one was back.
Seed 7102547 of `TestWorkers` found that, one of 3,000. A loan now grows only behind the `Settle` (`TestALoanDoesNotLetALaterJobPassOneThatWasRequeued`).

We had expected that a waiting ack should be sent the moment it passes. With the loan that would only add a second entry to each job.

## How it is checked

The independent check's three scenes now lose 0 of 550, 0 of 300 and 0 of 500, and the worker sees no error in the first two. `test/sim/workers_test.go` has each of them, and a crash of the worker's node.
With the rule taken out, 10 of the first 60 seeds of `TestWorkers` lose a job. `test/planted` keeps that bug and two more.

These tests held the old behaviour:

| test | now |
|---|---|
| `gateway`: `TestBlockedPublisherCanStillAcknowledge` | `TestOnABlockedConnectionOnlyTheAcksBehindAPublishWait` and `TestABlockedConnectionThatEndsDropsTheAcksBehindItsPublishes` |
| `gateway`: `TestABlockedChannelBlocksItsOwnConnectionOnly` | The ack behind the publish must wait for the unblock. One before it, and one on another channel, must not. |
| `broker`: `TestAnAckDoesNotWaitLongForTheMetadata` | `TestAResultAndItsAckOutlastAnOutageOfAnyLength` and `TestOnlyTheAcksBehindAStalledPublishWait` |
| `broker`: `TestAHangUpGivesBackAllButTheAcksThatWait` | The ack counted after 2 s. Its job must now come again, flagged and first. |
| `broker`: `TestARejectThatWaitsAtAHangUpReachesItsAutoDeleteQueue` | Its publish is no longer mandatory, since a return that nobody reads now undoes the reject. |
| `broker`: `TestAnAckWaitsForAPublishWhosePermissionHasYetToBeChecked` | Exactly the ack behind a refused publish must still be held. What the queue must have is unchanged. |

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
| A backlog that fills a vhost or the disks | [Workers stop for good.](bugs/workers-cannot-empty-what-is-full.md) |
| A requester whose node dies | [Its responder stalls for up to a minute.](bugs/dead-requester-stalls-its-responder.md) |
| A publisher to a hash exchange, or one with an alternate, whose subscribers come and go | Its channel was closed with 406, 132 times for 119 subscribers, and never in v0.3.0. Fixed: that now needs an ack to follow, as after a full queue's refusal. `TestASubscriberThatLeavesDoesNotCloseAChannelThatOnlyPublishes` |

It tried no power cut, and no worker in a drain.
