# A move that fitted was taken back, because its copy counted twice while it was fetched

Status: fixed

## How it showed

It was a known issue, from the storms of [drains on tight disks](../earmarks.md). The planner gave a copy back to its draining node, and then began the move again.

## Cause

For a moment a node can report a copy both as held and as yet to be fetched. The planner took the excess for other files, and found that the arrival would pass the alarm.

## Fix

An unexplained excess, up to the size of what is arriving, is no reason to take a move back. It still keeps further copies away. If it is real, the copy reports that it has no room, and is replaced for that.

This does not cover copies that go back and forth between nearly full disks for other reasons. No run that shows those was recorded, and the planner alone came to rest in each of 5,000 random clusters whose disks were 75 to 100% full.

## Test

`placement`: `TestAMoveThatFitsIsNotTakenBackWhileItsCopyCountsTwice`.

## Cost

A move to a disk whose excess is real is taken back later.
