# AMQP 1.0 sessions that leave large deliveries unfinished stop a node's other consumers for a minute

Status: open

## How it showed

The author of [the fix for shut windows](shut-session-window-starves-others.md) left this case, and an independent review staged it. On a node with 1 GiB, 43 sessions each took one frame of a message of 2 MiB. The next consumer got nothing.

## Cause

A delivery that has begun stays in the account *receiving*, which all consumers of the node share, until its connection is evicted after a minute.

## Fix

None yet. We built one and undid it. It gave deliveries that their window cannot take whole a third of the account, and made further ones wait to begin.
That [stopped sound consumers without end](small-windows-wait-for-each-other.md), on a node that had room. This bug's stall ends after a minute.

| option | why it was not built |
|---|---|
| The same, with three quarters of the account | One large message fills the rest on a small node. Busy sessions could still take each place before one that waits, so it also needs a fair line. |
| Abort the delivery, as AMQP 1.0 allows | That uses up a credit. A library that does not count it would wait for ever with a credit of one. |
| Drop the rest from memory, and read it again when the window opens | It is the likeliest to work. A gateway has no request for a message that it holds already. |

## Test

`gateway`: `TestDeliveriesThatHaveBegunDoNotStarveOtherConsumers`, which is expected to fail.
