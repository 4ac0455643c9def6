# `move-back` moved three letters a hundred times each, flagged an ordinary message, and gave no reason for retries

Status: fixed

## How it showed

An independent check of the operator's runbooks had 300 letters, of which 3 had priority 9 and still failed. It got "Moved 300", and 297 were never tried.
A review found that in a keyed queue it took an ordinary message for a letter, and that it said only "Moved 0" of letters in a pause.

## Cause

The move counted letters, and took it that a get returns them in the order in which they were counted or browsed.

## Fix

A moved letter carries a hidden mark of its move, and is held if it comes again. The mark is an item of an existing hidden header, so older nodes keep and hide it too.
A get that returns no letter is undone, as a cancel undoes an unseen delivery. One that returns nothing is followed by a count of what waits.

## Test

`interop`: the three tests of moveback_test.go.

## Cost

About 30 bytes in each moved letter. One that dies again and comes first is flagged as redelivered.
