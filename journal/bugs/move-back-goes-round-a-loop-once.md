# `move-back` takes a letter back round a retry loop only once

Status: open

## How it shows

An independent tester of [an earlier fix](move-back-after-a-new-death.md) moved letters back several times in a row. In two of six loops a letter stayed, or skipped a round.
A second move also fails if the headers are within about 600 bytes of their limit. Nothing is lost.

## Cause

`x-death` has one entry for all of a letter's deaths in a queue, and a move undoes that entry whole.

## Why it is open

To undo one count at a time was worked through on paper. It picks the wrong queue in a loop of three, since an entry with a count of 1 may lie inside the loop or before it.

A hidden header with the last 32 deaths and their addresses was built, from a letter's first repeated death on (`broker/deathpath.go` in the history). It took letters back rightly in loops of two and three, with and without a queue before them.
But it made every letter in a retry loop larger, whether or not anybody moved it back. A full vhost then stored 10.4 MB under a limit of 1 MiB, which is past the bound of `TestABacklogGetsThroughARetryLoopThatWasSetUpAfterIt`. So it was taken back.

## Test

`broker`: `TestALetterGoesBackRoundALoopAsOftenAsItWentRound` is expected to fail.
