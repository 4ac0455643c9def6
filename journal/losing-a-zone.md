# Replacing a lost zone without an operator

## The problem

Repair is held back while more than a quarter of the nodes are down, and a zone is a third. We first guessed that starting a new zone would end the hold,
since three of twelve is no more than a quarter. That is true only with nothing to spare. In the simulator, one replacement that hung made it four of twelve.
And replacements under the old names, at new addresses, never joined at all: each waited for its namesake to be given up, which the hold prevented.

## Options

Compared by reasoning; only the last was built.

| option | verdict |
|---|---|
| Leave it to `drover drain --zone` | It works, and stays the quickest way. But machines that are started automatically would stand idle beside queues with two copies. |
| Never hold back the repair of a whole zone | Rejected. A partition of a minute would copy every queue into the two other zones, and then back. |
| End the hold when there are empty nodes | Rejected. New queues and the metadata's seats go to them at once, so they do not stay empty. |
| Have the leader remember who has joined | Rejected. A change of leader would bring the hold back. |
| **Each new machine marks one that is down as relieved, and the hold ends when half are** | Chosen. The mark is in the metadata, and goes when its node returns. |

A machine that asks for a dead node's name ends the hold for that one node, for as long as it keeps asking. `--repair-after` still applies.

## Figures

`scenarios/lose-zone.yaml` has twelve nodes and 1,000 queues. It freezes a zone, adds four nodes, freezes one of those, and drains the lost zone.
Nodes, clients and the proxies that add the delay shared four cores of a busy machine. Each row is one run, and none lost a message or nacked one.

| between zones | confirms a second | longest stall of a queue, for clients of the other zones | the drain |
|---|---|---|---|
| 2 ms | 2,000 | 0.99 s | 3.7 s |
| 2 ms | 5,000 | 1.42 s | 6.6 s |
| 30 ms | 2,000 | 1.07 s | 3.7 s |
| 30 ms | 13,000 | 1.34 s | 4.7 s |

In the two faster runs the p99 of deliveries was 4.9 and 6.3 s. We did not trace that. The frozen zone's consumers held messages, and the cores were saturated.

One pika publisher, which waited for each confirm, measured the cost of the distance on six nodes. These are the medians of 20 messages through each node.

| between zones | through the leader's zone | through another |
|---|---|---|
| 2 ms | 4.2 to 5.1 ms | 6.8 to 7.2 ms |
| 30 ms | 33.6 to 34.1 ms | 64.9 to 68.5 ms |

So a confirm already cost one round trip from the leader's zone, and nothing was changed for it. The delay is added to TCP streams by the lab's proxies, so it does not show how TCP's own windows behave over that distance.

## Two mistakes in the new scene

`TestALostZoneIsReplacedWithoutAnOperator` first reported overtaken messages. It had put two consumers on a queue that is judged as having one.
It also froze the replacement up to 250 ms after the plan, by when some copies had arrived. That is an ordinary death, and waits for `--repair-after`.
The scene now freezes it at the moment of the plan. A second form freezes it as soon as it has joined, which is the one that needs the mark.
