# Many unacknowledged deliveries take a node past its memory limit

Status: open

## How it showed

We had workers hold 400 messages from each of 800 keyed backlogs, under a limit of 256 MiB. The node peaked at 270 MiB. [The figures](../memory-of-waiting-messages.md#figures) have the other runs.

## Cause

By the heap's profile, a delivery takes about 300 bytes in the gateway and the copy together. The account *receiving* counts 128, and it still let all 320,000 through.

## Fix

Not built. A higher charge would also stop consumers that ack in large batches sooner, so it needs a bound that lets those go on.

## Test

`broker`: `TestAnUnackedDeliveryTakesNoMoreThanItsAccountCounts`, which is expected to fail. It shows the count, and not the peak.
