# A drain never left a target that could write no cold file

Status: fixed

## How it showed

An independent check of storage flipped one bit in a target's directory of cold files. In 120 s that node fetched 20 GB for a backlog of 350 MB, and the drain did not end, although a sound node stood by.

## Cause

The node counted each write as stored whether or not it had succeeded. So it seemed to load at full speed, and the planner lets such a target keep its copies even if it is sick.

## Fix

Only bytes that have become durable count. No speed excuses a disk that returns errors. A copy whose write has failed asks for no more for 4 s.

## Test

`core`: `TestADrainLeavesATargetThatStoresNothingHoweverFastItFetches`.

## Cost

After one passing write error, a copy pauses its fetching for 4 s.
