# An auto-delete queue that was declared again ignored its `reject-publish` limit

Status: fixed

## How it showed

An independent check of how queues end found it. A subscriber's node was killed, and a client declared its queue again. With a limit of 10, the queue then confirmed 1000 broadcasts. No release had the bug.

## Cause

Two fixes met. [A broadcast passes the limit](dead-subscriber-nacks-a-broadcast.md) of a queue that would have ended but for an awaited consumer. [A queue that is declared again](dead-consumer-deletes-a-redeclared-queue.md) does not end, and the first rule did not know that.

## Fix

Such a queue keeps its limit, as a new one would.

## Test

`core`: `TestASilentSubscribersQueueKeepsItsLimitOnceItIsDeclaredAgain`.

## Cost

If it is full, it nacks broadcasts until somebody consumes from it.
