# A given-up copy's seal was believed until the new leader had reported the waiver

Status: fixed

## How it showed

[An earlier fix](stale-seal-drops-a-publish.md) had left it, by reading. In simulated time it showed on 5 of 12 seeds: the copies that went on had no metadata, and confirmed a message. The frozen copy then thawed, and its gateway was told that the queue was gone.

## Cause

The metadata judges a seal by the eras that it knows, and learnt of a waiver's only from a report.

## Fix

A leader in a later era proposes nothing until its record shows some era. A seal that is believed before that is the end of a queue which was indeed deleted, and has served nobody since.

## Test

`core`: `TestAQueueServesAfterAWaiverOnlyOnceTheMetadataKnowsOfThat`.

## Cost

After a waiver, a queue waits for the metadata. So does one that has ever had a waiver or a recovery, after a restart of its leader's node, until that has its record.
The eras of waivers have no order, so a copy that a second waiver gives up is still believed.
