# AMQP 1.0 sessions that left large deliveries unfinished stopped a node's other consumers for a minute

Status: fixed

## How it showed

The author of [the fix for shut windows](shut-session-window-starves-others.md) left this case, and an independent review staged it. On a node with 1 GiB, 43 sessions each took one frame of a message of 2 MiB. The next consumer got nothing.

## Cause

A delivery that has begun stays in the account *receiving*, which all consumers of the node share, until its connection is evicted after a minute.

## Fix

Deliveries that their session's window cannot take whole may hold a third of that account. A further one does not begin, so it can still go back to its queue. While one waits so, those that stay unfinished for a minute are evicted.

We did not abort deliveries. An aborted one uses up a credit, so a library that does not count it would wait for ever with a credit of one.

## Test

`gateway`: `TestDeliveriesThatHaveBegunDoNotStarveOtherConsumers` and `TestUnfinishedDeliveriesDoNotKeepAnotherFromBeginningForEver`.

## Cost

A consumer whose window is smaller than one message can still wait a minute behind others of its kind.
