# The messages of a delayed exchange that a recovery had forgotten are not restored unaided

Status: fixed

## How it showed

An independent check of the operator's tools recovered the metadata from a copy that was behind, and then made a complete backup. Its restore exited with 1, without 50 delayed messages. The backup still had them.

## Cause

A recovery takes back a delayed exchange's queue, but not the exchange. Only the exchange's definition made such a queue, and the backup has none.

## Fix

A restore now makes such a queue without its exchange, as it makes a quarantine queue. Its messages wait for the exchange and its bindings, as they did in the recovered cluster.
That also covers a queue that was taken back under another name, so the exception in `--into` is gone. We did not invent the exchange, since its type is unknown.

## Test

`backup`: `TestTheMessagesOfAForgottenDelayedExchangeAreRestored`. `meta`: `TestAQueueThatIsRestoredWithoutItsDelayedExchangeWaitsForTheBindings`. On real processes, the recovered cluster and the restored one delivered the same 20 messages.

## Cost

None.
