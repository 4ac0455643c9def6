# A queue with `x-expires` expired at the target during `migrate`, with the messages that had been moved.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. With `--follow` the mover kept the source's queue in use by counting it, while the target's had no consumer yet.

## Cause

A publish is no use of a queue, and the mover did nothing else at the target until its end. In a long run the source's queue could also expire while it waited for its turn.

## Fix

While it runs, the mover declares each such queue passively at both brokers, four times within its expiry and at least every 10 s. Its notes name the queues, since they expire as usual once it has ended.

## Test

`interop`: `TestAQueueDoesNotExpireAtTheTargetWhileTheMoverRuns`.

## Cost

One more connection to each broker for each vhost that has such queues.

## Attack

By an independent tester, at `f25eda3`. Incomplete. From RabbitMQ 3.10.8, the target's queues and the source's classic queues outlast their expiry, by argument or by policy, also while a node of the target is frozen or dead. But a passive declare does not renew a quorum queue of that RabbitMQ, so one expired with its 50 messages while it waited for its turn (2 of 2). And the declares are made one after another, and take 3 s for a queue without a majority. With 28 such queues and an expiry of 60 s, all 72 healthy queues expired at the target with 3,600 moved messages, and the mover exited with 0 (2 of 2).

Those gaps have [an entry of their own](migrate-renews-too-little.md).
