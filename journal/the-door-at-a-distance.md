# The door stayed shut on a cluster with long round trips

**Problem.** At full size the busiest queues fell a minute behind, while a round trip took 27 ms and the nodes used a quarter of their cores. We suspected a window: the session's, Raft's or a consumer's.
None is near its bound. A queue with 18,000 messages of 1 KiB a second has 1.5 MB on its way in 80 ms, and both the session and Raft allow 8 MiB.

**Cause.** It was [the door](the-door.md). Once narrow, it lets in what is answered in 50 ms. If a confirm takes longer than that however little is inside, each round lets in less, down to the least width.
The door was meant to learn such a baseline, but took none under 100 ms. So with confirms of 50 to 100 ms, one slow second narrowed it for good. The quiet channels then took all of the least width, and the busy one got next to nothing.

`TestABusyQueueGetsItsRateOverLongRoundTrips` plays that in simulated time. These are the messages by which the busy queue was behind, after one second of fourfold round trips:

| round trip | before: after 3 s; after 14 s | now: after 1 s; after 14 s |
|---|---|---|
| 12 ms | 540; 576 | 432; 432 |
| 27 ms | 62,895; **256,875** | 1,098; 1,422 |
| 40 ms | 1,476; 1,296 | 26,895; 1,944. It has caught up after 3 s, as before. |

The full-size runs did not record whether their doors were narrow, so that this was their cause is inferred.

**The first change.** An open door now learns the baseline from traffic that the cluster keeps up with, so it is known before it is needed. A narrow one learns it at any length, unless the node's own loop explains it.
A baseline is not worn down while the answers confirm it.

| in the model of `width_test.go` | before | no threshold, and nothing else | that, and guesses are halved each second | **only guesses are halved** |
|---|---|---|---|---|
| a delay of 50 to 90 ms, after a slow spell | never recovers | recovers | recovers late, if it was known | recovers |
| share of a full cluster's capacity that is used, at a delay of 60; 90; 200 ms | 0.16; 0.11; 0.42 | 0.74; 0.69; 0.62 | 0.60; 0.56; 0.49 | 0.60; 0.55; 0.49 |
| four nodes on one full cluster, after one has had a longer target: the slowest confirm | 51 ms | **over 1 s, and rising** | 86 ms | 80 to 111 ms |

In the third column every baseline counted as a guess.

**A wrong guess.** I took the threshold for an oversight. It was what kept nodes from outbidding each other: one that is pushed aside finds its neighbours' load to be its baseline, and aims half as high again.
So a baseline that was found behind a narrow door is now given up within a second or two, once it is in doubt.

## On a starved machine the busy queue got nothing

Twelve real machines then ran that change. On those whose hosts withheld most, the door narrowed, and the busiest queue fell 30 to 47 s behind while all others were confirmed in 70 ms.
There were two causes. I had kept a node from learning a baseline that its own loop explains, so those nodes learnt none. And light channels may fill twice the width, while the line moves only below the width itself. So the line never moved.

`TestABusyQueueGetsItsRateThroughAStarvedNode` has a loop that lags by 20 ms, and stands still for a part of each 0.4 s. This is how far the busy queue is behind after 16 s, with each change added to those before it. They are single seeds.

| round trip; standing still | before | the line gets as much room as those who pass it | any baseline is learnt | the door opens once the line empties in every period; medians |
|---|---|---|---|---|
| 20 ms; never | 16 s | 50 ms | 60 ms | 50 ms |
| 20 ms; 15% | 16 s | 50 ms | 40 ms | 50 ms |
| 30 ms; never | 16 s | 16 s | 100 ms | 70 ms |
| 30 ms; 15% | 16 s | 16 s | 90 ms | 90 ms |
| 45 ms; 15% | 11 s | 120 ms | 120 ms | 100 ms |
| 20, 30 and 45 ms; 35% | 16, 16, 16 s | 1.4, 12, 7 s | 0.05, 16, 1.5 s | 0.05, **7**, 0.1 s, and up to 5.5 s on the way |

The third change is what opens the door again: before it, the door stayed narrow in seven of the nine scenes, and after it in three. A baseline is now the median of a second, and no longer its least, which stalls made useless.

The first change had also broken `TestQuietChannelsAreServedAtOnceBesideAFlood`, for two seeds of eight. With a wider door the throttle held the flood back, so nobody waited at the door, and it opened. It now stays narrow while the sending account is spent.
**The price is that quiet clients wait up to half as long again under real overload,** where a pass through the least width takes over 33 ms. One of twelve seeds of that scene takes 251 ms, against its limit of 250.

## The last row was the throttle

With stalls of up to 280 ms, for 35% of the time, the queue still fell behind, and often with the door open. [The throttle](overload.md) went by each link's latest round trip at a heartbeat, and a heartbeat is overdue right after a stall.
So two stalls in a row looked like a full network. It now goes by each link's quickest round trip since the last heartbeat, as CoDel does.

| three round trips and three seeds | scenes that end over 1 s behind | the worst at any reading |
|---|---|---|
| before | 3 of 9 | 10 s |
| the door leaves a single stall out of its rate, and nothing else | 6 of 9 | 11 s |
| **the quickest round trips** | 0 | 1.8 s |
| both | 0 | 2.0 s |

My first guess was the second row, since a stall does make the door's rate too low. It was [dropped](the-door-at-a-distance-single-stalls.patch). The four scenes of real overload in `overload_test.go` pass on nine seeds, with the change and without it.

## Under real overload

This is `scenarios/overload.yaml` for 8 s on a 32-core machine, three times in turn, before the change of the throttle. The host withheld 6, 13 and 3 s of CPU from the old door's runs, and 38, 2 and 3 s from the new one's.

| | the old door | the new |
|---|---|---|
| quiet clients' p50, ms | 623, 183, 270 | 283, 215, 252 |
| their p99, ms | 4,489, 668, 1,073 | 2,261, 1,049, 1,253 |
| µs for a message | 158, 103, 115 | 101, 86, 98 |

The ranges overlap, and **both miss the 250 ms** by far.

**What is left.** Nodes can go on bidding at up to twice the target, for as long as the cluster is full. A cluster that is both distant and full is used to little over half of its capacity.
A consumer's prefetch still bounds its own rate: 256 messages in 80 ms are 3,200 a second.
