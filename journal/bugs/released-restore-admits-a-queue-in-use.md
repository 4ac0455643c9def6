# After `restore release`, a new restore added to a queue in use unasked

Status: fixed

## How it showed

An independent check of restores gave up a restore that had not made its queue. An application then made and filled that. The next restore appended to it, despite `--if-not-empty=skip`.

## Cause

[A restore's claim to the queues that it sets out to make](repeated-restore-skips-a-queue-that-it-made.md) outlived it.

## Fix

Only an open record has such a claim.

## Test

`backup`: `TestARestoreThatWasGivenUpHasNoClaimToAQueueInUse`.

## Cost

None.
