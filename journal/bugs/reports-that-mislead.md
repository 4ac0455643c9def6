# Some reports leave things out

Status: open

## How it showed

- `drover drops` has no row for the messages of an exclusive queue that went with its node.
- The age of the oldest message is too low after a salvage.
- "Pending" counts moves and checks together.
- A `--skip` that matches nothing gets no note.

## Cause

Only the dead node knew how many messages the exclusive queue had. See [counters](../counters.md) and [the age of the oldest message](../age-of-the-oldest-message.md).

## Fix

Not built: a row that says "not counted", two counts, and the note.

## Tests

`interop.TestDropsNamesAnExclusiveQueueThatDiedWithItsNode` has the first.
