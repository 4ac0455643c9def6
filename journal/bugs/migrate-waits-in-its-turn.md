# While the target was out, the source's quorum queues expired under the mover.

Status: fixed

## How it showed

Found by an independent tester of [the renewals](migrate-renews-too-little.md). The target had no majority for 45 s, and two quorum queues on RabbitMQ had an expiry of 30 s. Both went, with 100 confirmed messages. The run ended with an error.

## Cause

A worker kept the queue's turn while it waited for the target, and a renewal needs that turn.

## Fix

The worker gives the turn up for that wait. It counts the queue again afterwards, as it always did.

## Test

`migrate`: `TestAQueueCanBeRenewedWhileItsWorkerWaitsForTheTarget`. In the tester's scene all 151 messages arrive. An independent tester, at `16b0e82`, played that scene again, and did not try a target that fails in the middle of a move.

## Cost

None.
