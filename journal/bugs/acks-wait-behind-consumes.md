# A consumer stopped at its prefetch count until every other consumer of its channel had started.

Status: fixed

## How it showed

In a starved run with [a million queues](../a-million-on-real-processes.md), deliveries were up to 113 s late, far more than any confirm. On twelve machines, a hot queue's deliveries were 25 s late after 16,000 clients had reconnected.
This cause fits both, but neither run was traced, so it is not shown to be the only one.

## Cause

A client that reconnects may send all of its `basic.consume` methods at once. A channel carries them out one by one, and each can take an election. The acks of the first consumers waited in the same line.

## Fix

An ack that has only consumes ahead of it runs at once.

- It never passes a publish, so the broker has seen every earlier publish of the channel, and holds the ack for them as before. That is promise 7.
- It passes no other settlement, no commit, no recover and no get, so `multiple` and transactions cover the same deliveries.
- A nack or a reject keeps its place, since its message may be meant for one of the new consumers.

An ack with an unknown tag now closes the channel before the waiting consumes are answered.

A worker that publishes on the same channel still waited for one election after another, as the project's records admitted. Now a consume that has waited 100 ms has its queue roused by an empty command, for up to 256 at a time.
So those elections run side by side, at the cost of one entry for each. The consumers still start in turn, one entry after another, and a publish still waits for that.
To start them side by side would deliver to consumers behind one that is refused, which their client would never have had.

## Test

`gateway`: `TestAnAckPassesWaitingConsumesAndNothingElse` and `TestTheQueuesOfWaitingConsumesAreRousedOnceEach`. `broker`: `TestARousedQueueIsFoundButNotUsed`. The gain from rousing was not timed on a cluster.
