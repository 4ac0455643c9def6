# Many unacknowledged deliveries take a node past its memory limit

Status: open

## How it showed

We had workers hold 400 messages from each of 800 keyed backlogs, under a limit of 256 MiB. The node peaked at 270 MiB. [The figures](../memory-of-waiting-messages.md#figures) have the other runs.

## Cause

By the heap's profile, a delivery takes about 300 bytes in the gateway and the copy together. The account *receiving* counts 128, and it still let all 320,000 through.
In a profile of 256 MB, those records take 96. The heads of the 800 queues take 74, and their keys and parked messages 46, although the account *waiting* has only 16 MiB.

## Fix

A higher charge was tried, and taken back. Each figure is one run of that scene.

| charge | deliveries held | peak | one consumer can hold |
|---|---|---|---|
| 128 bytes | 320,000 | 269 MiB | 175,000 |
| 256 bytes | 174,800 | 265 and 279 MiB | 87,000 |
| 320 bytes | 139,856 | 251 MiB | 70,000 |

We took the last row for a fix. But half as many deliveries did not lower the peak, so their number is not the whole cause. And each charge stops consumers that fit today.
A second account that bounds only their number was written too. By reading, one consumer without a prefetch would fill it, and stop those of its vhost that ack in batches.

## Test

`broker`: `TestAnUnackedDeliveryTakesNoMoreThanItsAccountCounts`, which is expected to fail. It shows the count, and not the peak.
