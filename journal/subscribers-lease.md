# A subscriber's queue ends with its node's lease

## The problem

A publish is confirmed once all its queues have it, and an ack waits for the publishes before it. So a non-durable auto-delete queue on a dead node
[stopped a broadcast](bugs/dead-subscriber-stops-a-broadcast.md) and [a responder](bugs/dead-requester-stalls-its-responder.md) for 61 s. An exclusive queue, which serves the same purpose, stopped them for 11 s.

The difference was that an auto-delete queue may have consumers on other nodes. Only the queue knew that, and it was on the dead node.

## Options

Only the last was built.

| option | why not |
|---|---|
| End every such queue after 10 s | A pause of 15 s would delete a shared work queue with its backlog, under healthy consumers. [That had been tried and undone.](bugs/auto-delete-queue-goes-too-soon.md) |
| The queue's leader reports that all its consumers are local | Reports are not stored. On three nodes the dead node leads the metadata one time in three, and takes the reports with it. |
| Commit that fact to the metadata | It costs an entry for each subscription. A consume would have to wait for the metadata, or the fact could be wrong at the crash. |
| Ask the nodes that are alive | Chosen. |

A node that cannot reach a queue already asks the metadata where it is, about once a second. That question now says whether the node has a consumer, and if so renews the queue's lease for 10 s.
So the fact comes from the node that owns it. Nothing is stored, no timer or message is added, and a new leader of the metadata learns it within its first seconds.
The node's own lease is the one that exclusive queues had. It counts only the time for which one leader of the metadata has seen the node down, so an outage of the metadata ends none.

A node in maintenance, or one that has said that it is stopping, is expected back. What it could not move keeps the old wait.
Under cluster version 2 every such queue does, because the older nodes do not tell of their consumers.

A paused node's subscriber used to get only `basic.cancel`, which libraries with automatic recovery do not act on. Its connection is now closed with 320, as for an exclusive queue.
The node can tell this from a delete without asking anybody, because a delete seals the queue first.

## Results

Four nodes on one machine, with pika, a fanout that also has a durable queue, and one run of each. No publish was nacked, and no subscriber saw a gap.

| what happens to the queue's node | the consumer is on | the longest confirm | the consumer |
|---|---|---|---|
| kill | that node | 10.9 s | loses its connection |
| kill, with its network down, as in a power cut | that node | 11.5 s | is left to its heartbeats |
| pause of 20 s, or cut of 13 s | that node | 11.5 s | gets 320 when the node is back |
| drain | that node | 0.2 s | gets 320 |
| pause of 20 s | another | 20.0 s | gets every message |
| drain, or orderly stop | another | 0.2 s | gets every message |

An independent check repeated the pause with `--cells 3`. Two of four consumers on the paused node got only `basic.cancel`, because their connections were on another cell than the queue.
The rule compared cells, and now compares machines (`TestAnAutoDeleteQueueThatEndsWithItsLeaseDropsTheConsumersOnEveryCell`).

## Cost

A queue that has yet to get its first consumer also ends after 10 s, with its messages. To the other nodes it looks like one whose subscriber has died.
A queue with a consumer elsewhere still holds up its publishers for `--repair-after`, which is the price of keeping its messages.

## Tests that were replaced

- `TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast` wanted a confirm after 20 to 30 s. It now wants one after 10 to 15 s, so a refused connection still must not shorten the wait. It has two more scenes.
- `TestAnAutoDeleteQueueComesBackWithANodeThatHasNotBeenGivenUp` played the same scene as that test, and wanted the queue kept for 50 s, so both could not pass.
  It now wants that in maintenance and after an orderly stop, and for 8 s otherwise, and also counts the messages.
  `TestAConsumerOnAnotherNodeKeepsAnAutoDeleteQueuePastItsNodesLease` holds the 50 s for a queue in use.
