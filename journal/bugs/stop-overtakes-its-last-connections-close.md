# An orderly stop can overtake its last connection's close, and lose a waiting commit's results

Status: fixed

## How it showed

An independent check of the last fixes of commits had a worker's commit, with a job of a deleted queue, wait for a full target. Its node got SIGTERM, and the worker hung up half a second later.
On busy cores the result was nowhere after 9 of 96 stops, although the node exited with 0 and the quarantine existed. The worker got no `tx.commit-ok`.
If it hung up before the signal, none of 96 was lost. v0.4.0 loses the result in 24 of 24 stops.

## Cause

By reading: the gateway's `finishRelease` defers the close of the broker's connection, which is what [sends the result to the quarantine](orderly-stop-loses-a-waiting-commits-results.md).
If `awaitAnswers` asks in that same turn of the loop, nothing is being kept yet, and the node exits.

## Fix

[A queue now closes, and is sealed later](../closed-queues.md). The job stays in its own log, so nothing depends on what a node does as it stops. This needs cluster version 5.

## Test

`broker`: `TestADeletedQueuesJobOrItsResultIsKept`, whose node also crashes.
