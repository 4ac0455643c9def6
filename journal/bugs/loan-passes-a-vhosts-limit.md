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

The loan is gone, and the bound is three times the limit again. [The letters are packed instead](../loans.md#packing-in-place-of-the-loan), which leaves a fifth of a small job's records.

At first the loan was only bounded, by eleven times the limit. It was also made where none was needed: a chain of four delays stored 5.28 times the limit, and 2.47 times without it.

## Test

`broker`: `TestExpiredLettersStayWithinThreeTimesTheLimit`, `TestRejectedLettersStayWithinThreeTimesTheLimit` and `TestABacklogGetsThroughAChainOfDelaysThatWasSetUpAfterIt`. Every scene of a retry loop there now has that bound.
`TestAClientCannotTellThatALetterWasPacked`, and `queuehost`: `TestAPackedDeliveryIsChargedAsItsClientGetsIt`.

## Cost

In a vhost with a limit, each dead letter takes about 16 µs more to pack, and twice that if it has several targets. Stored messages have one more form, under cluster version 4.
