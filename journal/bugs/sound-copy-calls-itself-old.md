# A sound copy answered that its disk was old, if it was asked in the middle of a sync

Status: fixed

## How it showed

An unrelated change redrew the seeds of `TestOneOldDiskAmidMovesGetsNoOtherDiskCalledOld`, and one of twelve failed. A restored copy blamed a sound one until it asked again, 250 ms later.

## Cause

A copy that has not applied all that it knows to be committed cannot tell its configuration, and so answers as an old one. That was meant for a damaged entry, but also holds while the entry is being synced.

## Fix

It answers after that sync.

## Test

The same test, in its seed 8.

## Cost

Such an answer waits for one more sync.
