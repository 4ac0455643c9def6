# Queues still expired during `migrate`: behind others that lacked a majority, and as quorum queues of RabbitMQ.

Status: fixed

## How it showed

Found by an independent tester who attacked [the first fix](migrate-lets-a-queue-expire.md). With two of five target nodes dead, all 72 queues that kept their majority
expired with 3,600 moved messages, and the mover exited with 0. And a quorum queue of RabbitMQ 3.10 expired with its messages while it waited for its turn.

## Cause

The mover declared a vhost's queues one after another, and one without a majority takes 3 s to answer. RabbitMQ does not count a passive declare as a use of a quorum queue.

## Fix

Up to 256 declares wait side by side, and queues that were slow may take only half of those places. A queue that got messages and is gone from the target at the end fails.
On RabbitMQ 3.10 to 3.13 the mover renews a quorum queue with a brief consumer that has no credit (`x-credit`), and so gets no delivery. Only 3.10.8 was tried.
Other versions are not known to have such a consumer, and any other would cost delivery attempts. There, and under a delivery limit of zero, the queue expires as it would without the mover, and a note says so. Queues that expire move first.

## Test

`internal/server/migrate`: `TestQueuesThatAreSlowToAnswerDoNotLetTheOthersExpire`. `interop`: `TestRabbitMQKeepsAQuorumQueueThatExpiresWhileTheMoverRuns`.

## Cost

A goroutine for each expiring queue at each broker, and up to 256 channels in each vhost, or a tenth of `max-channels`.

## Attack

By an independent tester, at `ae7e48a`. With two of five target nodes dead for over two minutes, all 100 queues with an expiry of 60 s survived at both brokers. On RabbitMQ 3.10.8 the brief consumer kept waiting quorum queues for nearly four times their expiry. With single active consumers, delivery limits of 1 and 2, returned messages, and applications that came and went 540 times, nothing was lost, stalled, reordered or newly marked as redelivered. 200 such queues under a publisher, and 30 kills of the mover, did no harm either. The fix has a hole: while the target had no majority for longer than the expiry, the source's quorum queues that had messages expired with them, in 2 of 2 runs, because a worker that waits for the target keeps the brief consumer out. The test with RabbitMQ passed 6 of 6 times on a busy machine.

The gap during an outage of the target is [mended](migrate-waits-in-its-turn.md).
