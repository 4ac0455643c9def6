# `move-back`, or a get that requeues, dropped a restored queue's messages

Status: fixed

## How it showed

An independent check of dead letters restored 150 messages under a limit of 100, since consumers had held 50. A get of 50 that requeued them left 100. So did a `move-back` that had to leave letters. A check of restores lost 40 of 60 at the source of a `migrate` in the same way.

## Cause

[The room for those](restored-full-queue-drops-messages.md) shrank with each delivery, also if that came back.

## Fix

It shrinks only when a message is acknowledged or dies.

## Test

`backup`: `TestWhatConsumersHeldTakesNoRoomUntilItIsConsumed`.

## Cost

While consumers hold restored messages, new ones can use their room.
