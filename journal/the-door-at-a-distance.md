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

**The change.** An open door now learns the baseline from traffic that the cluster keeps up with, so it is known before it is needed. A narrow one learns it at any length, unless the node's own loop explains it.
A baseline is not worn down while the answers confirm it.

| in the model of `width_test.go` | before | no threshold, and nothing else | that, and guesses are halved each second | **only guesses are halved** |
|---|---|---|---|---|
| a delay of 50 to 90 ms, after a slow spell | never recovers | recovers | recovers late, if it was known | recovers |
| share of a full cluster's capacity that is used, at a delay of 60; 90; 200 ms | 0.16; 0.11; 0.42 | 0.74; 0.69; 0.62 | 0.60; 0.56; 0.49 | 0.60; 0.55; 0.49 |
| four nodes on one full cluster, after one has had a longer target: the slowest confirm | 51 ms | **over 1 s, and rising** | 86 ms | 80 to 111 ms |

In the third column every baseline counted as a guess.

**A wrong guess.** I took the threshold for an oversight. It was what kept nodes from outbidding each other: one that is pushed aside finds its neighbours' load to be its baseline, and aims half as high again.
So a baseline that was found behind a narrow door is now given up within a second or two, once it is in doubt.

**What is left.** Nodes whose loops have time to spare can go on bidding at up to twice the target, for as long as the cluster is full. A cluster that is both distant and full is used to little over half of its capacity.
A consumer's prefetch still bounds its own rate: 256 messages in 80 ms are 3,200 a second.
