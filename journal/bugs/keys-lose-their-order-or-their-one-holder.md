# A key can have two holders or lose its order, and a short cut repeats acked messages

Status: open

## How it showed

- After a node's pause, its worker and another hold messages of one key.
- A new binding of a hash exchange moves keys to a queue that is empty, so later messages pass earlier ones.
- A cut of a second or two [repeats acked messages](../promises-that-conflict.md#an-ack-in-a-short-cut), flagged.

## Cause

A paused node cannot be told from a dead one, and its worker does not learn at once that its job was taken back. The ring of a hash exchange changes at once, and knows nothing of backlogs.

## Fix

Not built: to hold a moved key back until its old queue has no message of it. Riding out cuts was tried, and slowed every failover.

## Tests

`broker.TestABindKeepsTheOrderOfAHashedKey` and `broker.TestTwoWorkersNeverHoldOneKey`.
