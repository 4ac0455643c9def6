# `move-back` takes a letter back round a retry loop only once

Status: fixed

## How it showed

An independent tester of [an earlier fix](move-back-after-a-new-death.md) moved letters back several times in a row. In two of six loops a letter stayed, or skipped a round.
A second move also fails if the headers are within about 600 bytes of their limit. Nothing is lost.

## Cause

`x-death` has one entry for all of a letter's deaths in a queue, and a move undoes that entry whole.

## Fix

From a letter's first repeated death on, a hidden header keeps its last 32 deaths in order, each with its address. A move takes one off. Beyond those it goes by `x-death` again.
The header's size does not change from round to round. It needs cluster version 4, and is the first to go if the headers are at their limit.

To undo one count of `x-death` at a time was worked through on paper. It picks the wrong queue, since an entry with a count of 1 may lie inside the loop or before it.

## Test

`broker`: `TestALetterGoesBackRoundALoopAsOftenAsItWentRound`.

## Cost

A letter in a retry loop grows once more, by about 150 bytes with short names. A second move can still fail if the headers are within about 600 bytes of their limit.
