# The busiest queues at a distance

**Problem.** [At full size](where-the-time-goes.md#after-the-metadatas-inbox) the busiest queue had 18,000 messages of 1 KiB a second, and one consumer with a prefetch of 4,096. Its deliveries fell 30 s behind.
The clients' p99 for a confirm was 1.7 s, where the nodes' own was 254 ms.

## Each window's limit

A confirm takes two round trips between nodes, and up to one more in which its request waits for an entry. Call that a *pass*. It was about 70 ms at the median, and 254 at p99.

| window | size | comes back after | messages a second, at a pass of 70; 120; 250 ms |
|---|---|---|---|
| **a consumer's credit** | 2 MiB at 1,152 B each, less up to 512 KiB that waits to be given back | a pass | **23,000; 13,000; 6,400** |
| the same, once it is wide | 8 MiB | a pass | 101,000; 59,000; 28,000 |
| its prefetch | 4,096, less up to 1,024 acks that wait | a pass and the client's round trip | 36,000; 21,000; 10,000 |
| a session | 8 MiB | a pass | 112,000; 66,000; 31,000 |
| Raft | 8 MiB, or 128 entries | one round trip | over twice that |
| a disk's offer | 40 MB there | two round trips | over four times that |
| a connection, while the door is narrow | 4 MiB, at about 1,300 B each | a pass | 46,000; 27,000; 13,000 |
| the door, at its narrowest | 1.1 MiB, at 1,550 B each | a pass | **11,000; 6,300; 3,000** |

[The earlier count](the-door-at-a-distance.md) had looked only at the publisher's side. The consumer's credit is the smallest window that is always in force.

## The consumer's window

Six processes with 50 ms between them showed it at once: 18,016 confirms a second, and 10,364 deliveries.

| option | verdict |
|---|---|
| 8 MiB for every consumer | Each that does not read would hold four times as much, and a node would be crowded by eight of them, at 1 GiB. |
| The gateway gives credit in advance | It needs no new version. But the queue forgets credit beyond a full window, so the gateway could not know what it has lent. |
| A size that follows the rate, as in TCP | It needs a field, and rules against flapping. Two sizes need one bit. |
| Widen only if the answer took over 20 ms | That would have left quick networks as they were, and with them [an open bug](bugs/large-publishes-outrun-consumers.md). |
| **Each Credit says whether the window is wide** | Chosen. The gateway watches one Credit at a time. If the consumer has written 1 MiB by its answer, it is fast. A fence or a new epoch needs no care, since the next Credit says it again. |

It replaces the rule that slowed large publishes for the sake of their own node's consumers, and it closes that bug. The same six processes then delivered 18,003 a second, with a p99 of 177 ms in place of 6,160.

These are deliveries a second in simulated time, from the third second to the fifth, with 18,000 offered. Each delay varies by half, and the client is as far away as the nodes are from each other.

| round trip, ms | 20 | 40 | 60 | 80 | 120 |
|---|---|---|---|---|---|
| before | 18,090 | 12,775 | 9,424 | 7,296 | 5,100 |
| now | 18,048 | 17,904 | 13,430, and 18,091 once the door has opened | 12,758 | 8,955, and then 10,331 |
| the prefetch's limit, at three round trips | 68,000 | 34,000 | 22,800 | 17,100 | 11,400 |

So beyond 60 ms it is the client's own prefetch that binds, once the door is open. From 60 ms on, both rows were also held down by the door, of which more below.

## The publishers waited at the door

In the same simulated scene, the busy publisher fell 1.2 to 2.6 s behind at round trips of 60 ms and more. A trace showed the door: it had narrowed to its least width, and took 2 s more to learn that this did not help.
Its width is the rate of answers times its target. So while confirms take longer than that target for any reason, each round lets in less than the last.
The publisher's connection is then read only 4 MiB ahead, and the rest waits in its socket, where the node's own p99 does not see it.

The full-size run did not record its doors, so that this caused its 1.7 s is inferred. `drover_overload_seconds_total` now records them.

These are from the model of `width_test.go`, with a cluster that has room for four times the demand. Every 10 s the pass is slow for a spell, and it always varies by 30%. The figures are the p90 and the most of the wait at the door, in ms.

| pass; in a spell; its length | before | a floor of what was inside while the door was open | **one and a half times that** | [a floor of the earlier rate](busy-queues-at-a-distance-habit.patch) |
|---|---|---|---|---|
| 70 ms; 250 ms; 1 s | 428; 2,332 | 99; 881 | 0; 438 | 1,040; 3,124 |
| 70; 250; 3 s | 1,127; 2,272 | 685; 1,641 | 458; 1,213 | 2,495; 5,205 |
| 70; 400; 2 s | 1,276; 2,087 | 950; 1,614 | 563; 1,225 | 577; 2,331 |
| 35; 150; 2 s | 410; 1,329 | 383; 1,244 | 319; 1,134 | 46; 327 |
| 120; 400; 2 s | 3,399; 6,138 | 1,062; 3,370 | 394; 1,143 | 5,526; 7,842 |
| *the price:* the slowest pass in the fourth second of a sudden overload | 41 | 41 | 41 | 154 |
| in the fourth after the capacity has fallen to a fifth | 42 | 42 | 63 | 362 |
| in the eighth of an overload that crept up | 100 | 100 | 165 | 100 |

I expected the last design to win, since it keeps the whole rate through a spell. But a door that is never nearly empty learns no baseline, and so stayed narrow afterwards.

**What is left.** A spell of 2 s still puts the busiest publishers over 1 s behind. The door cannot tell it from overload without trying a narrower width.
To leave the door open while the answers keep their earlier rate might avoid that. It was not built, since a closed loop of clients on a cluster that has lost capacity looks much the same.
