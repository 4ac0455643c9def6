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
