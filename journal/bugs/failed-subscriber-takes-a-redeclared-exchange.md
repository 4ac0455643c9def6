# An auto-delete queue that ended by a node's failure took along an exchange that had been declared since

Status: fixed

## How it showed

An independent check of clients' records found it. A subscriber's node was killed or paused. The client declared its auto-delete exchange through another node. Then its old queue ended, and its next bind got 404.

## Cause

The metadata spared such an exchange if the queue had one copy, on a node that was away. Once auto-delete queues were replicated, they ended by an ordinary seal, and nothing said that it was late.

## Fix

Under cluster version 4 the queue records whether its last consumer was given up, or left just after a fence or a standstill. Its leader reports that with the seal.
A node's request to delete the record waits for that report, if the queue is bound to an auto-delete exchange.

The other option was to call every end late while some node is down. That would have kept exchanges which had nothing to do with the failure.

## Test

`core`: `TestAQueueThatEndsAfterItsSubscribersNodeFailedSparesARedeclaredExchange`.

## Cost

The last cancel of such a queue is answered only after the leader's report has arrived, or after 3 s.
