# A queue from before cluster version 4 drops dead letters under a policy that RabbitMQ would skip

Status: fixed

## How it showed

An independent review read what the fixes for [a displaced key](skipped-policy-displaces-a-key.md) and for [a skipped policy's own route](skipped-policys-own-key-drops-letters.md) had left. Both cover only queues that are declared under cluster version 4.
An older quorum queue names its dead-letter exchange, and a catch-all `queue-mode` stands above the policy with its key. Its letters keep their own keys, and are dropped if those have no binding. RabbitMQ would deliver them.

The test shows the queue's settings. The loss was seen on real nodes for new queues, before those fixes. v0.4.0 does the same.
Such a queue also lacks [a displaced `reject-publish` or higher delivery limit](skipped-policy-displaces-a-route.md).

## Cause

`withSafeguards` gives an older queue only a route that it lacks altogether.

## Fix

From cluster version 5 such a queue's letters wait for a route, as a newer queue's do. The raise applies the policies to all queues again.

## Test

`policy`: `TestAnOlderQueueKeepsItsLettersUnderASkippedPolicy`.

## Cost

A queue whose letters were meant to be dropped begins to grow. Nothing tells the two apart, so Drover keeps them. The strategy `at-most-once` drops them again.
