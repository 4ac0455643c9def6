# A cancel that a fault held up deleted an auto-delete queue that had been declared again

Status: fixed

## How it showed

An independent check of the core cut a worker's node off for 5 s. Meanwhile the worker published its last result and sent `basic.cancel`.
Through another node a client declared the queue, was told of no consumer, and had a message confirmed. After the heal, 17 of 20 such queues went with their messages.
So did 19 of 20 after a pause, when the cancel lay unread behind 30,000 publishes.

## Cause

The cancel waited its turn, so the gateway first heard of its fence and subscribed the consumer again. The queue took that for [a consumer that had come back](dead-consumer-deletes-a-redeclared-queue.md), and its cancel for a new one.
Only a close was marked as possibly earlier, and only until the client's machine had answered a ping.

## Fix

The gateway notes the earliest time at which the client can have asked for the consumer's end, by a cancel, a detach or a close. That allows for a standstill, and for a wait in the channel's backlog.
If the consumer has come back since, it is paused again, and its end is marked as earlier. So is the cancel of one that has yet to come back.

To keep such a consumer paused from the start would be simpler. But its cancel may wait behind a publish for a full vhost, which only that consumer can empty.

## Test

`core`: `TestACancelThatWaitsBehindAPublishInACutSparesARedeclaredQueue` and `TestAConsumerThatHasComeBackEndsARedeclaredQueueUnlessItHadLeft`. `gateway`: `TestAMethodThatHasWaitedInTheBacklogKeepsItsTime`.
On real nodes no queue goes in either scene.

## Cost

A cancel that a running node first reads after the consumer has come back [still counts as new](unnoticed-pause-lets-a-declare-undo-a-delete.md), even if it was sent earlier. The queue has then had a connected consumer again, which was offered its messages.
