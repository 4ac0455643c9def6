# After its node had died, a subscriber that recovered at another got 404 for the auto-delete exchange that it had just declared.

Status: fixed

## How it showed

An independent tester of clients found it. A subscriber had a named exclusive or non-durable queue, which was the only binding of an auto-delete exchange. Its node was killed.
It declared the exchange and the queue again at another node, and its bind failed in 6 of 6 rounds. The Java client only logs that, and so received nothing from then on.

## Cause

The old queue's record outlives its node by 10 s or more. The declare of the exchange found the old exchange. The declare of the queue then removed the old queue, and the exchange went with its last binding.
The same could happen whenever a record went later than its queue had ended. [An earlier fix](redeclared-exchange-vanishes.md) covered only a close that was answered in time.

## Fix

The metadata notes that an auto-delete exchange has been declared since its last new binding. The first such declare at each node now reaches the metadata even if the node has a lease.
A queue that goes late leaves such an exchange in place. A queue goes late if:

- it is forfeit, or its name is declared anew;
- it is temporary, and its node or its owner's is down, in maintenance or departing;
- Drover ended its owner's connection, or the close or cancel that ended it was overdue;
- its seal is the first news from a new leader, or is reported while a node stops, or the metadata's leader is new.

A queue that goes on time takes the exchange with it, as before and as in RabbitMQ. A client that drops its socket without a close can therefore still race with the end of its own queue, as it can there.

## Test

`TestAQueueThatGoesLateLeavesAnExchangeThatWasDeclaredSince` in `internal/frontend/broker`, `TestOnlyALateEndSparesAnExchangeAndOnlyOneThatWasDeclaredSince` in `internal/control/meta`,
and `TestASubscriberOfAFailedNodeCanBindElsewhere` in `internal/server/core`.

## Cost

The metadata does not know when a node failed, so it also spares an exchange that a publisher had declared earlier, after the last binding. That exchange stays, empty, until it has had a binding again or is deleted.
The first declare of an auto-delete exchange after a new binding costs an entry of the metadata. The format of the metadata is now 6.

## Attack

By an independent tester, at `57976e6`. 144 subscribers with six kinds of queue, with and without a chain of exchanges, recovered elsewhere 0 to 13 s after a kill, an orderly stop or a quick restart. All received messages, except two whose queue's `x-expires` of 5 s ran out in a gap of 12 s between their declares, which is an end on time.
