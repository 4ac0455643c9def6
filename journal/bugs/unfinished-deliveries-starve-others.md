# AMQP 1.0 sessions that leave large deliveries unfinished stop a node's other consumers for a minute

Status: open

## How it showed

The author of [the fix for shut windows](shut-session-window-starves-others.md) left this case, and an independent review staged it. On a node with 1 GiB, 43 sessions each took one frame of a message of 2 MiB. The next consumer got nothing.

## Cause

A delivery that has begun stays in the account *receiving*, which all consumers of the node share, until its connection is evicted after a minute.

## Fix

None yet. AMQP 1.0 lets a sender abort a delivery. The node could give the message back at once, and send the aborting frame when the window opens. That was not tried, and libraries may not expect it.

## Test

`gateway`: `TestDeliveriesThatHaveBegunDoNotStarveOtherConsumers`, which is expected to fail.
