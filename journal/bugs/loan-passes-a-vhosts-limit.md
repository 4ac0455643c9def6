# With one consumer, a vhost's dead letters passed its `max-stored-bytes` many times over

Status: open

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

That is still far more than the three times that v0.4.0 promised, and a loan is also made where none is needed. An independent review measured a chain of four delays at 5.28 times the limit. Without a loan it finishes at 2.47 times.
To lend only once nothing has moved for longer than the chain's TTLs has not been tried.

## Test

`broker`: `TestAnIdleConsumerLetsAVHostBorrowOnlyItsLimit` and `TestRejectedLettersBorrowABoundedMultipleOfTheLimit`. `TestAChainOfDelaysThatNeedsNoLoanTakesNone` is expected to fail.

## Cost

A loop that needs a larger loan [waits again](late-retry-loop-outgrows-its-loan.md). A tenant that rejects can still store eleven times a limit of up to 32 MiB, and four times one of 256 MiB or more.
