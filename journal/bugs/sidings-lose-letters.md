# Dead letters were lost, or arrived out of order, when a target that was down or full was replaced

Status: fixed

## How it showed

Found by an independent check of `fac1343`, which had given each [stalled target](one-target-holds-up-its-source.md) a line of its own, a *siding*.

Two queues that were bound to a dead-letter exchange were full. One was deleted, and later the other was replaced by a spare. On three real nodes the spare got none of 5,000 confirmed messages, and now gets all of them, in order.
With one full queue, the spare got new letters before the 5,000 old ones. In simulation, a letter without a route also kept later ones from a sound target for good.

## Cause

A letter for several stalled targets was copied to several sidings, and only one copy was allowed to go to a queue that was bound later. If that copy had already been dropped with its target, none did.
Nor did a siding know exactly which queues had each letter, so it skipped some that had not. And each line passed on its letters at its own pace, so a queue that got letters from two lines got them in no order.

## Fix

`fac1343` is undone, so a queue's letters wait in one line again. The older bug, which only makes letters wait, is open again.

We first tried to repair the sidings. Each letter kept the exact set of queues that it had been routed to, and the last of its copies went to the new queue. That passed the tests for loss, but both tests for order still failed.
A later letter may go to a queue only if no earlier one will. After any change of bindings, that takes routing every letter in every siding again, and merging the lines by age, while the other targets wait. We did not build that.

## Test

`queuehost`: the five tests in `replaced_test.go`. All fail with sidings.

## Cost

A target that is down or full holds up its source's other targets again. Queues' entries and snapshots, and a letter's stamp, are again as they were before `fac1343`.
No release had the other format, so its version was never changed. A cluster that ran a commit with sidings cannot be upgraded in place.

## Attack

By an independent tester, at `928eb7d`. Holds. With one or two full targets replaced by a spare, also with the source's leader killed then, the spare got all 5,500 letters once and in order.
