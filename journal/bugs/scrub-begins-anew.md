# A node that restarted more often than a pass of the scrub takes never checked the end of its disk

Status: fixed

## How it showed

By reading, in [the audit of limits](../limits-audit.md). A pass takes 35 hours for a terabyte.

## Cause

Each run began its first pass at the first cold file.

## Fix

A pass over the cold files now begins at a random block, and goes round. So every block has the same chance in each run, and nothing is stored. The log is small, and is still checked first.

## Test

`TestAScrubThatNeverFinishesAPassStillReachesTheEndOfTheDisk`.

## Cost

The time between two checks of one block now varies by up to the length of a pass.

## Attack

By an independent tester, at `8c08065`. Only read, and no fault was seen. None was attacked on real processes.
