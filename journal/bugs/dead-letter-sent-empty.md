# A dead letter could reach its target empty, in place of the message

Status: fixed

## How it showed

By reading, and then in a test. It needs a target that stalls just as the last letter for it waits for its turn to be readdressed, which happens only on a busy node.

## Cause

A queue [frees its letters](letters-stalled-by-others.md) while their target is stalled. The one that was being readdressed came back into memory afterwards.
Before sending, the queue looked only for the last letter, and took the others to be there too.

## Fix

It looks for each of them (then `deadletter/shipment.go`, which [cursors](../letter-cursors.md) have since replaced).

## Test

`queuehost`: `TestLettersThatWereFreedAreAllReadAgain`.

## Cost

None.

## Attack

An independent check looked for other changes during the wait to be readdressed, and found that [a salvage could swap two letters](salvage-swaps-dead-letters.md). That is mended.
