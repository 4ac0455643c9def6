# A delayed message in the quarantine could not be moved back

Status: fixed

## How it showed

An independent check of permissions narrowed a topic permission while ten delayed messages waited, and then mended it. `drover quarantine move-back` moved none, and said that their queues were gone or full.

## Cause

A move looked its target up by name, and no lookup finds a delayed exchange's own queue.

## Fix

It finds that queue through its exchange. The message is due at once, and keeps the `x-delay` that shows its first wait.

## Test

`broker`: `TestADelayedMessageMovesBackFromTheQuarantine`.

## Cost

None.
