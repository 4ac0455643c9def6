# After `drover salvage`, one dead letter could arrive twice in place of another, which was lost

Status: fixed

## How it showed

An independent check found it by reading, and then showed it in simulated time. It needs a letter that waits for its turn to be readdressed while the salvage gives up that letter or an earlier one.

## Cause

A salvage moves the later letters up. The one that was being readdressed came back into memory at its former position.

## Fix

It is dropped and read again if the queue's plan for its letters has been replaced meanwhile ([deadletter/forwarder.go](../../internal/queue/deadletter/forwarder.go)).

## Test

`queuehost`: `TestASalvageLetsNoLetterTakeAnothersPlace`.

## Cost

None.

## Attack

By an independent tester, at `8c08065`. Only read.
