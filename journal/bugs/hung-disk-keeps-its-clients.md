# A node whose disk had hung admitted deleted users, and nacked its clients for ever

Status: fixed

## How it showed

An independent check of half-dead machines froze one node's file system. `drover user delete` succeeded in 0.06 s, and 30 s later that user logged in there and read a new message.
Every publish through an exchange at that node was nacked. Its exclusive subscribers got 0 of 385 broadcasts, and were told nothing. A disk that returned errors did the same.

## Cause

The peers counted the node as down, so the metadata leader stopped its feed, and a revocation assumed that it was dead or would find itself cut off. But it heard everybody, so it never did.

## Fix

The mesh tells a peer that stalls from one that is silent. The leader sends such a node the rights, and waits for its answer. The node lets its clients go once the metadata has worked without it for 4 s.
[one-verdict-on-health](../one-verdict-on-health.md#a-disk-that-has-stopped) has the options.

## Test

`core`: `TestANodeWhoseDiskHasStoppedLetsItsClientsGo`, `TestARevocationIsAnsweredOnlyOnceANodeWithAStoppedDiskKnows`, `TestANodeThatWakesWithAStalledDiskHearsOfARevocation` and
`TestNoNodeLetsItsClientsGoWhenAllDisksStallTogether`. `node`: `TestANodeWhoseLoopIsStuckHangsUpOnItsClients`.

## Cost

A disk that hangs for over 6 s costs its node's clients a reconnection. RabbitMQ's clients did not notice a hang of 70 s.
