# A letter that one queue had taken was also quarantined when its exchange was deleted

Status: fixed

## How it showed

An independent check of workers deleted a dead-letter fanout while 5 worn-out jobs waited for its full queue. All 5 were in its other queue, and in the quarantine too.

## Cause

The letters were routed again, and the courier did not know that a queue had them.

## Fix

A letter needs a target only until a queue has taken it. The forwarder knows that from its plan, and a restored letter lists its takers.

## Test

`broker`: `TestAWornOutJobThatAQueueHasTakenIsNotAlsoQuarantined`.
