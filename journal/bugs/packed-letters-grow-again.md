# Packed letters grew many times over when they were moved back, published again or copied

Status: fixed

## How it showed

An independent check of [packing](../loans.md#packing-in-place-of-the-loan) found three cases. No release has them.

| a vhost that was 60% full | what happened |
|---|---|
| `move-back` | It stored 10.8 times its limit. |
| A worker published each letter again | The vhost filled, and the worker stopped halfway. |
| Letters with heads just under 4 KiB went to 50 queues | It stored 29.5 times its limit. |

## Cause

Only the courier packed, so every other way of storing a letter stored it whole. And a head over 4 KiB was not packed at all, so one more header could make a letter forty times as large after its room had been judged.

## Fix

In a limited vhost, a publish or a move that has records of deaths is packed too. A longer head has its first 4 KiB packed, so no size is special.
A margin below the bound would have mended only the copies, and each further header would have needed one.

## Test

`broker`: `TestAPackedLetterDoesNotGrowWhenItIsPutBack`. `amqp`: `TestALongerHeadNeverMakesAPackedMessageMuchLarger`.

## Cost

Such a publish is held twice until it is confirmed, and only one copy counts against memory. It has at most 32 KiB. Each reading of a longer packed head copies it.
