# The age of the oldest message is too low after a salvage

Status: open

## How it showed

A review of the reports listed four faults. The first is open.

1. The age of the oldest message can be too low after a salvage, until the messages from before it have gone.
2. `drover drops` had no row for the messages of an exclusive queue that went with its node.
3. "Pending" counted moves and checks together.
4. A `--skip` of `drover migrate` that matched nothing got no note.

## Cause

A queue counts its messages by their time of arrival, and only a page says when its messages came. If that is given up, [the queue takes them to have been the oldest](../age-of-the-oldest-message.md).
Only the dead node knew how many messages the exclusive queue had.

## What is fixed

The metadata's leader gives a queue that it takes from a dead node a row with the reason `uncounted`. The status and the metrics have two counts. `drover migrate` has the note.

## What is left

To take the lost messages for the youngest would make the age too high instead. An exact age needs each page's times in the queue's state, which every deep queue would pay for.

## Tests

`interop`: `TestDropsNamesAnExclusiveQueueThatDiedWithItsNode`. `cli`: `TestStatusSaysWhyItHasNotConverged`. `migrate`: `TestASkipThatMatchesNothingGetsANote`.
`queue`: `TestTheOldestMessageKeepsItsAgeWhenALaterPageIsGivenUp` is expected to fail.
