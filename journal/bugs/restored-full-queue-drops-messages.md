# A restore's own delayed message evicted what consumers had held

Status: fixed

## How it showed

An independent check of upgrades and backups restored a queue with a limit of 10, whose workers had held 50, and one delayed message for it. The restore exited with 0, and 10 of 51 were left.

## Cause

The excess was spared only until the queue took another message.

## Fix

What consumers held takes no room under the limit, as in the saved queue. The queue keeps that amount, which shrinks with each message that is consumed or expires. A message beyond it drops one, and not the whole excess.

## Test

`backup`: `TestWhatConsumersHeldTakesNoRoomUntilItIsConsumed`.

## Cost

A queue that nobody consumes stays that much longer than its limit. If consumers held any message, those that had been returned or waited for a retry count too.
