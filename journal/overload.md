# Overload that does not feed itself

## The problem

Two targets pull apart: a silent node should stall its queues for under 1 s, and overload should start no elections. One fixed limit of
1.25 s missed both. With twice the load that its network could carry, a cluster confirmed a third of its peak or less. The excess waited in
the links, heartbeats waited behind it, living leaders were given up, and all that was in flight was sent again.

## What was built, in the order that the runs asked for it

Eight nodes in network namespaces, each held to 16 Mbit/s each way (`tc qdisc add dev DEV root tbf rate 16mbit burst 64k latency 300ms`), with
800 queues. They carry about 2,100 msg/s, and `drover-lab load` offers 5,000 for 40 s. Each figure is one run, on a machine with other work.

| | confirms a second | campaigns a second | peers given up | nacks |
|---|---|---|---|---|
| `97d89e8` | 536; 736 | 3,017; 2,497 | 488; 427 | 25,855; 31,823 |
| a limit that follows the link's round trips, up to 2.3 s | 569 | 1,813 | 185 | 30,676 |
| and up to 15 s if all links are slow; and a throttle on sessions | 1,088 | 0 | 0 | 0 |
| **and searches and repeated questions wait longer too** | 2,444; 2,224 | 0; 6 | 0; 1 | 0; 0 |

- **Progress, not age.** A peer is alive while later stamps of ours keep coming back, however late. It is asked after 0.3 s without one, and
  then has 0.45 s, or three of the link's slow round trips.
- **A node knows when the slowness is general,** from the median of its links, and says so in its frames, much as in Lifeguard (Dadgar et al., 2018).
  The median ignores one slow peer, who is still given up, and it must last two beats, which ignores a pause.
- **The throttle** lowers the bound on what a node's sessions have in flight while that median is over 200 ms. The excess then waits at the gateway,
  where it forms batches and at last holds the publishers.
- **Every timer that repeats a question stretches.** In the third row we had built a new way to feed overload: 172 changes of route, each
  doubling a link's bytes and causing a resend.

`TestTwiceWhatTheNetworkCarriesCostsNeitherThroughputNorLeaders` is the same scene in simulated time: 112 confirms a second after a peak of
108, where `97d89e8` has 33, and 4,446 campaigns.

Draining one of its six nodes under that load found a flaw in the throttle. Its limit doubled at every quiet reading, so a lull of a second released
eleven seconds of traffic, and a publish was nacked. It now grows by an eighth while sessions wait. After that 16 seeds drained without a nack, but
in 35 to 95 s: **four missed the minute that we had hoped for,** since moves share the full network with clients. No test guards that scene yet.

## A silent node

48 nodes on one machine of 32 cores, alternately, with `drover-lab run scenarios/lose-node-paused.yaml --set repair_after=5s --set steady=6s --set settle=0s`:

| | `97d89e8` | `cb04b58` |
|---|---|---|
| longest stall of a queue with a majority, ms | 1,517; 1,496; 1,479 | 914; 943; 860 |
| the same where the leader lived | 114; 71; 78 | 174; 127; 90 |
| cores before the fault, with all else that changed between them | 18.7; 18.3; 18.0 | 19.2; 19.3; 19.0 |

## Storms at the metadata leader

Beyond four unanswered requests, a node's next ones leave together with the next reply. Heartbeats slow down for a node that says it is swamped.
These count how often a voter gave the leader up, in simulated time, with its network held to so many frames a second
(`TestStormsThatSwampTheLeaderDoNotUnseatIt`, and `BenchmarkDeclareStorm`).

| | `97d89e8` | now |
|---|---|---|
| 48 nodes, 1,500 frames a second: 2,048 declarers; 4,096 lookups at once | 4; 4 | 0; 0 |
| 1,000 nodes, 25,000 frames, 2,048 or 8,192 clients | 0 | 0 |
| 1,000 nodes, 12,000 frames, 2,048 declarers | 2, and 48 s | **2**, and 22 s |

In the last row heartbeats alone take two thirds of the leader's network, and the storm's first second comes with no warning.
A longer limit for the metadata's voters would cover it, but they lead queues too. Not tried on 1,000 real nodes.

## What it costs, and what remains

- A node that stands still for 0.75 to 1.25 s, with no slowness before, now loses its leaders where it used to keep them.
- A node that dies in the midst of an overload is missed up to 15 s later, unless its port refuses connections.
- The throttle follows the median link. One swamped node among idle ones is not spared by it, and is given up once its round trips pass 5 s.
- With 40 busy loops on each 2-core machine, turns took up to 16 s. There were still 900 campaigns a second, against 1,490, in one run of the second row.
