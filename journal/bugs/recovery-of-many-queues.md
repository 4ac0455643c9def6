# `recover` took the last node past its memory limit, and counted only 10,000 stopped queues

Status: fixed

## How it showed

An independent check of sizes lost two of three nodes of 1 GiB, with 55,000 queues. The mere look took the last to 1,207 MiB. With 100,000 the recovery needed four runs. Status and `recover` both said 9,999 queues.

## Cause

The node asked about all queues at once, under one deadline of 15 s. The counts by cause were taken from a list that had been cut.

## Fix

It works on 1,024 queues at a time, each with its own deadline, and tries again those that came too late while that gets anywhere. The leader counts by cause before it cuts the list, also for a drain's dry run and `safe-to-stop`.

## Test

`admin`: `TestVeryManyQueuesAreRecoveredInOneRunAndAFewAtATime` and `TestQueuesBeyondTheEndOfTheListAreCountedUnderTheirCauses`.

## Cost

Each pass takes about a second for 1,024 queues, since they wait for the dead nodes. Recovered queues are awake, so the node's memory still grows with them.
