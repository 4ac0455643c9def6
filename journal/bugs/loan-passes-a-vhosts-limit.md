# With one consumer, a vhost's dead letters passed its `max-stored-bytes` many times over

Status: fixed

## How it showed

We checked the fix of [stalled retries](retries-stall-a-full-vhost.md) on a real node. 80,660 empty messages filled a limit of 1 MiB, and a policy then sent them through 30 queues with long names.

| | before, after 110 s | after |
|---|---|---|
| they expire, and the vhost has an idle consumer | 11 times the limit | 4 times |
| a consumer rejects them | 19 times, and still growing | 11 times |

## Cause

The loan was bounded only by a quarter of the disk's free space. No release had it.

## Fix

[It is bounded by the limit too.](../loans.md#a-vhosts-loan) So is what workers' results may add in place of records.

## Test

`broker`: `TestAnIdleConsumerLetsAVHostBorrowOnlyItsLimit` and `TestRejectedLettersBorrowABoundedMultipleOfTheLimit`.

## Cost

A loop that needs a larger loan [waits again](late-retry-loop-outgrows-its-loan.md). A tenant that rejects can still store eleven times a limit of up to 32 MiB, and four times one of 256 MiB or more.
