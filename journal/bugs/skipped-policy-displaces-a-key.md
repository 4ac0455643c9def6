# A policy that RabbitMQ would skip took the key of a queue's dead letters away

Status: fixed

## How it showed

A review of [the fix for a displaced route](skipped-policy-displaces-a-route.md) gave the lead. A quorum queue named its dead-letter exchange in its arguments, and had the routing key from a policy. A catch-all `queue-mode: lazy` stood above that.
The import listed nothing, and the queue's expired messages were dropped for want of a binding with their own key.

## Cause

An import took only `dead-letter-exchange` and `overflow` for safeguards. A queue takes a displaced key only with its exchange.

## Fix

An import leaves out, and lists, such a policy if it would change the key of a queue that the file or the cluster has.
A queue that is declared later, or under policies that were set by hand, keeps the letters that find no route, as with `at-least-once`.

To give it the displaced key lost again: letters that arrive today could go to a key without a binding.
A queue from before cluster version 4 [stays as v0.4.0 had it](older-queue-drops-letters-under-a-skipped-policy.md), and so does one that asks for `at-most-once`.

## Test

`interop`: `TestADisplacedKeyCostsAQueueNoDeadLetter`.
