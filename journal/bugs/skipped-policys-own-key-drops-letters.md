# A later queue took the route of a policy that RabbitMQ skips, and its dead letters were dropped

Status: fixed

## How it showed

An independent check of moves imported a catch-all policy with `queue-mode` and a `dead-letter-routing-key`, and then declared a quorum queue that named its dead-letter exchange. Of 20 rejected messages RabbitMQ kept 20 letters, and Drover none. The same happened if a lower policy gave the route.

## Cause

[The safeguard](skipped-policy-displaces-a-key.md) covered only a key that the skipped policy lacked and a lower one had.

## Fix

The queue's exchange and key are compared with those that it would have in RabbitMQ. If it would have a route there, and either differs, it keeps the letters that find no route, as with `at-least-once`. They arrive once there is a binding.

To give it RabbitMQ's route would lose the letters that arrive today. A queue from before cluster version 4 [stays as v0.4.0 had it](older-queue-drops-letters-under-a-skipped-policy.md), and so does one that asks for `at-most-once`.

## Test

`interop`: `TestASkippedPolicysOwnRouteCostsALaterQueueNoDeadLetter`.
