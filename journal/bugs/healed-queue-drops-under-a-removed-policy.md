# A queue with one copy dropped messages under a policy whose deletion had been answered

Status: fixed

## How it showed

An independent check of routing cut off the node of a non-durable queue for 30 s, and deleted its `max-length` policy, with success. After the heal the queue confirmed 50 waiting messages, and dropped up to 45.

## Cause

The answer did not wait for a temporary queue whose node had been down for 25 s. It assumed that the node would get its records before its queues took anything. But the publishes that had waited raced with the record.

## Fix

That exception is deleted. Such a queue is named in a 503, like any other that has not confirmed the change.

## Test

`core`: `TestAPolicyCommandDoesNotVouchForTheTemporaryQueueOfADeadNode`.

## Cost

A policy that concerns a temporary queue on a dead node gets 503 until that queue is deleted, and an import holds its vhost for as long.
