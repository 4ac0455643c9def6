# One queue's outage used up the delivery limit of other queues' messages.

Status: fixed

## How it showed

An independent tester of the core found it. A worker held 100 messages of a sound queue with a delivery limit of 1, and also subscribed to a queue that had no majority.
Drover closed its connection with 541, and did so again after it had reconnected. All 100 were dropped. That breaks P24.

## Cause

Only an eviction gave deliveries back without counting an attempt. Every other failure counted as the client's.

## Fix

Nor does a close with 541 or 320 count, since the client has caused neither. The tester's script now keeps 100 of 100, with a count of 0.

## Test

`TestOnlyAFailureThatTheClientCausedCountsAsADeliveryAttempt` in `internal/frontend/gateway`.

## Cost

None.

## Attack

By an independent tester, at `928eb7d`. Holds for 541 after a get, consume, purge or delete, and for 320 after a user is deleted. But a `tx.commit` that meets the outage closes the channel with 406, and still counts: 100 of 100 were dropped in 3 of 3 ([its entry](failed-commit-counts-an-attempt.md)).
