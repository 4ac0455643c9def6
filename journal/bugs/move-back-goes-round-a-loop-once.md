# `move-back` takes a letter back round a retry loop only once

Status: fixed

## How it shows

An independent tester of [an earlier fix](move-back-after-a-new-death.md) moved letters back several times in a row. In two of six loops a letter stayed, or skipped a round.
A second move also fails if the headers are within about 600 bytes of their limit. Nothing is lost.

## Cause

`x-death` has one entry for all of a letter's deaths in a queue, and a move undoes that entry whole.

## What was tried first

To undo one count at a time was worked through on paper. It picks the wrong queue in a loop of three, since an entry with a count of 1 may lie inside the loop or before it.

A hidden header with the last 32 deaths and their addresses was built, from a letter's first repeated death on (`broker/deathpath.go` in the history). It took letters back rightly in loops of two and three, with and without a queue before them.
But it made every letter in a retry loop larger, whether or not anybody moved it back. A full vhost then stored 10.4 MB under a limit of 1 MiB, which is past the bound of `TestABacklogGetsThroughARetryLoopThatWasSetUpAfterIt`. So it was taken back.

It was built again in three forms once a limited vhost [packed its letters](../loans.md#packing-in-place-of-the-loan). Each took letters back rightly, and each broke something worse. The vhost had 20,000 small jobs and a limit of 1 MiB.

| the header is written | what broke |
|---|---|
| from the first repeated death | The vhost stored 3,449,511 bytes, past its bound of three times the limit (`TestRejectedLettersStayWithinThreeTimesTheLimit`). A repeated death never waits for room, so any growth at one passes the bound. |
| from the second death, which does wait | A loop with an audit queue finished none of its jobs, where it had finished all (`TestARetryLoopThatAlsoFeedsAnAuditGetsThroughAFullVHost`). |
| likewise, with a typical header in the packing dictionary | The same. |

To write it only while the vhost has room was not built. That would leave the bug in full vhosts, and add to [the stalls on full disks](records-of-deaths-stall-a-full-disk.md).

## Fix

`move-back` undoes only the latest death, and a second try says so. That takes a feature away in place of giving a wrong answer: see [the design](../tools-mark-what-they-bring.md#move-back-undoes-one-death).

## Test

`broker`: `TestOnlyALettersLatestDeathIsUndone`.
