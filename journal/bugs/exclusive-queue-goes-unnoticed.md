# After a pause of its node, a client's exclusive queue was gone while its connection lived on

Status: fixed

## How it showed

An independent check paused a node for 14 s, and cut one off for 13 s. Each time the exclusive queues of its clients were deleted, with their bindings, and the connections stayed open.
An idle owner was told nothing. Libraries declare such a queue again only on a new connection, so a subscriber heard nothing more, and what was meant for it was confirmed as unroutable.

## Cause

The metadata takes an exclusive queue from a node that has been down for 10 s, or whose client declares it again elsewhere. Nothing told that node, which lets its clients go only after 15 s of a cut, and never after a pause.

## Fix

The node's record counts such forfeits. When the count changes, the node looks up its connections' exclusive queues, and closes with 320 each connection that has lost one. So the queue still ends with its connection, as AMQP says.

The queue is not kept for longer. Its only copy is on that node, so every publish to an exchange that it is bound to waits for as long as it exists.

## Test

`core`: `TestAConnectionEndsWithAnExclusiveQueueThatWasTakenFromIt`.

## Cost

A node's record and `DeleteQueue` each have a new field. After a forfeit, a connection of the same node is also closed if an exclusive queue of its own had expired or deleted itself before.

## Attack

By an independent tester, at `8c08065`. 150 connections declared an exclusive queue as a pause or a one-way cut began. All were closed with 320, and none stayed open without its queue.
