# A dead subscriber's TTL or length limit dropped what an alternate exchange would have got

Status: fixed

## How it showed

An independent check killed the node of a subscriber whose auto-delete queue had a TTL of 5 s, or a limit of 50. Mandatory messages that were confirmed over 14 s later were nowhere. v0.4.0 gave them to the alternate.

## Cause

Since [the spare copy was deleted](spare-copy-fails-its-publish.md), that queue has the only copy. It [handed over](dead-workers-queue-still-confirms.md) only what it still held at its end.

## Fix

While a queue lives only for awaited consumers, a marked message that it would drop for its age or for room goes to the quarantine. One with a dead-letter route takes that.

## Test

`core`: `TestAnUnattendedQueuesLimitsDropNothingThatAnAlternateWouldHaveGot`.

## Cost

A subscriber that was only paused can leave letters in the quarantine.
