# `migrate` let old messages expire along a route that keeps none

Status: fixed

## How it showed

An independent check of the operator's tools moved 100 messages that were older than their queue's TTL policy, from RabbitMQ and from v0.4.0. The policy named a dead-letter exchange, so `migrate` exited with 0. All 100 were dropped: as a cycle, by the next queue's TTL, or for want of a binding with their key.

## Cause

[The guard](move-from-an-older-source-gives-a-ttl.md) was waived if a letter could reach any queue at all.

## Fix

The waiver follows the letter until it rests in a queue without a TTL. If no letter can, the queue fails before a message is taken, also in a dry run. Otherwise each message is routed by its own key and headers before it is sent, and the move stops at the first that would be dropped.

To refuse wherever the key decides was simpler, but would stop the usual retry queue, whose letters keep their keys.
A length limit on the way first counted as the operator's choice, which [lost messages](move-expires-old-messages-into-a-bounded-queue.md).

## Test

`migrate`: `TestNoMessageIsMovedThatANewTTLWouldSendNowhere`.

## Cost

One walk through the target's exchanges for each message of such a queue. A queue whose dead-letter queue drops by a TTL needs `--allow-new-ttl` again.
