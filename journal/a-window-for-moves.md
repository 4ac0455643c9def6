# A window for moves

## The problem

On a cluster that was short of CPU, [a drain crowded out the clients](bugs/drain-crowds-out-clients.md). Clients pass a door, which is a window that shrinks when loops or links lag.
Moves had only a rate. Against a window, a rate always wins: whatever the clients gave up, the moves took.

The scene has six nodes on one core beside busy loops, 40,000 queues of which 8,000 are in use, and 700 messages a second. Two nodes are drained.
The machine was shared and had a load of 30 to 80, so single figures vary by a factor of two.

## What was tried

| | p99 before, s | p99 in the drain, s | the drain, s |
|---|---|---|---|
| v0.7.0, three runs | 0.14 to 0.87 | 15 to 18 | 37 to 45 |
| a lower least rate, and no relearning of what is usual | | no better | |
| a window that is halved above 10 ms of the node's own lag, three runs | 0.43 to 0.80 | 1.7, 3.9, 5.2 | 38 to over 62 |
| a window by cost, halved above 50 ms of its own lag; silence as harm | 0.67 | 6.7 | 60 |
| the same, with one leaver dead | 0.68 | 2.4 | 48 |
| the same, by the lag of the worst node that serves clients | 0.23 | 2.3 | 54 |
| the same, with slack in a leader's rounds | 0.47 | 2.6 | about 62 |
| the same, with a cut in proportion to the lag | 0.11 | 0.8 | 32 |
| the same, with one leaver dead, two runs | 0.15, 0.44 | 2.4, 3.3 | over 60; over 45 |
| the same, with no collection that can wait | 0.44 | 2.6 | over 72 |
| **that, with both leavers alive** | 0.12 | 2.8 | 40 |

**The wrong guess was that a node's own lag would do.** A log of each window showed the leavers at 5 to 40 ms of lag, with windows of 25 to 60 moves, while the metadata's leader was 1 to 3 s behind.
A node's lag of links is the median over its links, so it hides the one busiest node, and that node decides the p99. The pool now carries the worst lag.

- Only nodes that serve clients count. A cell that keeps only the metadata lags in every large drain, and no confirm passes through it.
- Each node states its own lag, so a hung target states none, and holds up no other move. The largest round trip of any link would have needed no new field, but would have counted that target.
- The worst node may lag twice as much as one's own, since among hundreds of cells some are always late.
- A sick node's lag does not count. It [lets its clients go](bugs/sick-node-strands-its-clients.md) instead.

What the slack in a leader's rounds gains by itself is lost in the noise. It is zero while round trips take under 100 ms, and without it a starved drain had tripled Raft's messages.

The pool's answer used to be awaited for one period of 50 ms, and the leavers got 0 of 79. To count each such miss as harm would have slowed every large drain, whose metadata's leader is busy.
So a late answer counts when it comes, and only a second of silence is harm.

## What is left

Each run had one or two bad stretches of about 6 s. My first guess was the machine, but a trace of the collector showed two nodes in collections of 1.5 and 1.7 s in one of them, which freed next to nothing.
A node collects at a random time after it has heard of moves, and again to give memory back when it allocates little. A starved node always allocates little. Both now wait while the node lags and serves clients.
That took a node from about five collections in 45 s to one or two in 72 s. Its gain for the p99 could not be told from the noise.

**The aim of a p99 under 2 s is not met in every run.** It was 0.8 and 2.8 s with both leavers alive, and 2.4 to 3.3 s with a dead one, where v0.7.0 had 10 to 28. The worst seconds are the first nine, in which every node takes in the plan at a pace that the window does not set.
The same load without any drain had a p99 between 0.4 and 4.1 s within a minute, beside three busy loops, so a calmer machine is needed to go further.

## What it seemed to cost a sound drain

The window is open until the lag passes 50 ms, or 25 ms before the first move, so a cluster that keeps up never meets it. After one hiccup it is halved, and is as wide as before within about 0.3 s.
Where confirms are slow for distance or disks, moves still start faster. Only their least rate no longer grows with that.

## A window for each node

**That last section was wrong.** On 56 real machines at 500,000 messages a second, the rack then took 17.9 s, where it had taken 10.1. A round trip took 31 ms under that load, so every node passed 25 ms before the drain and began with the least window.
One host withheld a quarter of its node's CPU, and the last 9 s went to moves which that node led, one shelf at a time. The clients' median never changed, and the machines were 55% busy.

Three things were wrong: the lag was judged against a constant, slow links counted as a lack of CPU, and one node's lag held back every move.
[The present design](../docs/internals/scheduler.md#a-window-for-moves) lets each node judge itself against its own usual lag, and tell the nodes that lead its moves. [Some tests changed](test-changes/windows-for-v0.8.0.md) with it.

| | one window | a window for each node |
|---|---|---|
| 28 simulated machines of five cells, round trips of 40 ms, three frozen | 5.1 s | 3.5 s |
| the same, once a leader without clients starts by its queues' commits | | 2.6 s |
| 56 real machines: until most leaders had taken their last step | 8 to 17 s | 3.3 to 4.2 s |
| the starved core: p99 in the drain, s | 0.9, 1.1, 1.3, 1.5, 1.5, 2.4, 3.7, 7.4 | 1.0, 1.4, 1.5, 1.9, 1.9, 2.0, 2.1, 2.1 |
| its drain, s | 42 to 58, and four times over 62 | 28 to 52 |

The real runs were one each, on different hosts, and the second also had work on the metadata and round trips of half the length.
The starved scene ran eight times at once for each build, on a machine of 32 cores. The later build also has [the other changes of pace](waits-in-a-move.md). The host withheld 24 s of CPU from the first series and 0.5 s from the second.
So **the p99 is not shown to be better, and its median is worse.** It is above 2 s in two runs of eight. On a crowded host, four more runs of the first forms gave 1.3 to 6.1 s, and three of one window gave 0.8 to 7.0.

- **To name the laggards through the pool** would have needed no new message. But its period is half a second at full size, and it passes through the busiest node.
- **A link's own round trip** would have needed none either. But it cannot show whether the peer serves clients, and in the starved scene the links showed a third of the busiest loop's lag.
- **The first form learnt the usual lag only after 5 s without any move,** and took a sick node's for zero. A large cluster always has some move, so a starved node would have been judged against zero.
- **To pace the intake of the plan would gain little.** In profiles of the starved scene, the feed and the steward together took about a tenth of a node's time in the first 10 s. The busiest node got 0.15 of a core before the drain and in it, and its profile was flat.

**What is left.** A cluster that is calm in the seconds before a drain has no windows at first. Its leaders then had 40 to 80 steps in flight each before the first cut, which is the worst stretch of such a run.
A lower bound for "short of CPU" than 10 ms is the next thing to try. It was not, for want of a quiet machine.
