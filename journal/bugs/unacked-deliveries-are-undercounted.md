# Many unacknowledged deliveries take a node past its memory limit

Status: fixed

## How it showed

We had workers hold 400 messages from each of 800 keyed backlogs, under a limit of 256 MiB. The node peaked at 270 MiB. [The figures](../memory-of-waiting-messages.md#figures) have the other runs.

## Cause

There were several. A profile of the live heap had 228 MiB:

| MiB | what | its bound |
|---|---|---|
| 70 | the records of deliveries, 230 bytes each | *receiving*, which counted 128 |
| 39 | parked messages | *waiting* |
| 38 | tails. A spill left a few messages in a chunk for 1,024 | none |
| 34 | heads | about a page for each queue |
| 23 | the keys of the deliveries | none but the number of deliveries |

## Fix

A spill frees the room that the rest of the tail does not need. *Receiving* counts 240 bytes for a delivery, and twice that with a key. Each figure is one run.

| nodes | keys | charge | deliveries held | peak |
|---|---|---|---|---|
| 1 | 400 | 128, before the fix | 320,000 | 291 MiB |
| 1 | 400 | 224 | 199,856 | 226 MiB |
| 3 | 400 | 224 | 316,736 | 243 MiB |
| 3 | 700 | 240 | 534,704 | 291 MiB |
| 3 | 700 | **480** | 278,784 | 234 MiB |

The fourth row is why a key is charged: every copy has it. [A copy's own node still counts nothing.](copies-records-of-deliveries-have-no-account.md)

## What was tried before

A higher charge alone was tried, and taken back. Each figure is one run of that scene.

| charge | deliveries held | peak | one consumer can hold |
|---|---|---|---|
| 128 bytes | 320,000 | 269 MiB | 175,000 |
| 256 bytes | 174,800 | 265 and 279 MiB | 87,000 |
| 320 bytes | 139,856 | 251 MiB | 70,000 |

We took the last row for a fix. But half as many deliveries did not lower the peak, so their number is not the whole cause. And each charge stops consumers that fit today.
A second account that bounds only their number was written too. By reading, one consumer without a prefetch would fill it, and stop those of its vhost that ack in batches.

## Test

`broker`: `TestAnUnackedDeliveryTakesNoMoreThanItsAccountCounts`. `queue`: `TestTheRestOfASpilledTailTakesLittleMemory`. `queuehost`: `TestADeliveryIsChargedForItsKeyUntilItIsSettled`.

## Cost

A node's consumers can hold about half as many unacknowledged deliveries before they are paused, and a quarter as many with keys. Under a limit of 256 MiB that is 93,000 or 46,000 from one queue. A spill copies up to 512 more records.
