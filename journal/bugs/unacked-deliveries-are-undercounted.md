# Many unacknowledged deliveries took a node past its memory limit

Status: fixed

## How it showed

We had workers hold 400 messages from each of 800 keyed backlogs, under a limit of 256 MiB. The node peaked at 270 MiB. [The figures](../memory-of-waiting-messages.md#figures) have the other runs.

## Cause

By the heap's profile, a delivery takes about 300 bytes in the gateway and the copy together. The account *receiving* counted 128, so it let all 320,000 through.

## Fix

A delivery counts for 320 bytes. In one run each of that scene, the node peaked at 269 MiB before and at 251 MiB after, when the workers held 139,856 messages. It had taken about 200 MiB before they came.

To charge more only while memory is short was weighed. All those deliveries can arrive before that is measured.

## Test

`broker`: `TestAnUnackedDeliveryTakesNoMoreThanItsAccountCounts`. It shows the count, and not the peak.

## Cost

A node holds two fifths as many unacknowledged deliveries as before: about 280,000 for each GiB of its limit, or twice that among many consumers.
Beyond that, deliveries pause until some are acknowledged. Consumers that need more than that to fill their batches need a higher limit.
