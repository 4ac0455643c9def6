# `drover drops` said that no message was dropped when its search or its limit hid the row

Status: fixed

## How it showed

An independent check that ran a fleet of devices searched for a van whose command had no route, and read "No message was dropped". Sixty small rows pushed a loss of 500 off the list. The log named 60 of 300 queues, and said nothing of the rest.

## Cause

The search looked only at names, and the empty answer did not mention it. Both the list and the table kept only the latest rows. The log's limit was silent.

## Fix

The search covers all that a row shows, and an empty answer names its filter and its time. A user without the tag `monitoring` cannot search by another's key.
A quarter of a list that is cut goes to the largest losses, and a full table never forgets its largest. The log says within 5 s how many rows it has left out.

A search now takes a second question to each cell, since one cell's last key may match and another's not.

## Tests

`traffic`: `TestNoCrowdOfSmallDropsHidesTheLargest`, `TestASearchByKeyGivesWholeRowsAndNoneOfAnotherUser` and `TestExitsAreBoundedAndTheirTotalsAreNot`. `interop`: `TestASearchForDropsFindsAKeyAndSaysWhatAnEmptyAnswerCovers`.
