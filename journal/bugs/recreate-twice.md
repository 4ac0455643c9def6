# Running `drover recover --recreate-empty` twice emptied the queue again.

Status: fixed

## How it showed

Two operators gave the command within 1.5 s. Of 280 messages that were confirmed after the first, 100 to 120 were lost, and some queues stalled.

## Cause

The new copy was on a node that the record did not name. So the second recovery did not ask that node, found no copy, and began a later era.

## Fix

Reserving an era compares and sets: it fails if the record has had another reservation or placement since its holders were asked. It also makes the chosen node a holder.
A later order goes to the same node while that is up, and a node obeys only one. A holder that is up and silent refuses the recovery.

## Test

`TestRecreatingAQueueTwiceKeepsWhatItConfirmedMeanwhile`, in `internal/server/core`.

## Cost

A recovery is refused, and must be repeated, if the queue's placement changes while it is being assessed.

## Attack

An independent check reran the scenes on real processes, with each of their four timings, and lost nothing.
