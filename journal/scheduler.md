# One scheduler

## The problem

A move spent 98% of its life waiting to be admitted. Each node began at 16 moves a second and gained 12% in each tenth of a second, so a drain was over about when
the rate had found its way up. Going slowly also made each move seven times dearer, since nothing shared a frame or a sync. Meanwhile spills and unlinking asked nobody.

## What decided when background work ran

| before | now |
|---|---|
| a rate of moves that followed commit latency; a rate of bytes that did the same | the level |
| a floor under moves; another under repairs; another under bytes | a floor for each class, by one formula |
| `--move-rate`; the gap between bunches of moves; the intake's token bucket | deleted; the wave; the scheduler's credit |
| `drover moves limit`; the scrub's pacer | a lane's limit |
| the window of transfers; repair's count of sweeps, and its own patience | one window in `raft/fill` |
| the period for staging, and the steps in which a transfer shrank | deleted with [transfers](holes.md) |
| nothing, for spills and unlinking | the classes housekeeping and relief |
| the balancer's two thresholds and two lulls | [one rule](calm-balancer.md), and the class balance |

That is 19 rates, floors, windows and timers, and now 7. Not touched: `--moves-max`, the bound on cold jobs, the pacer of elections, idle checkpoints, and the steps of
copying a segment. Counting those, it is 24 and 12. [scheduler.md](../docs/internals/scheduler.md) describes the result.

## Two signals

Both are in `adf03d1`. One is the mean time in which this node's entries commit. The other adds the mean waits for the loop, the links and the disk.

| rack retired, no backlog | commit time: done, s; p99 of the worst 5 s, ms | waits for resources |
|---|---|---|
| one machine of 32 cores, on a host that took back a fifth of its CPU; three runs, in turn | 4.8, 4.6, 4.7; 179, 155, 163 | 3.8, 3.8, 4.6; 101, 117, 168 |
| 48 virtual machines; one run each | 4.4; 217 | 4.3; 293 |

**They do not separate.** The waits did better on one machine, where they always ran second, and worse on separate ones. We kept commit time, because it is one number that needs no weights,
and the main job runs on separate machines. Its weakness is a node that leads nothing: that has no signal, and runs at the level's upper bound.

**What we had not expected is that the floors do nearly all the work.** On the 48 machines, under the headline's load, the level was at its minimum on nearly every node from the second second on, under a drain with a backlog.
Those machines have half a core to spare, and any drain slows commits by more than 30%. So there a pace is really a deadline, and the signal only says whether to beat it.

## Making a move cheap

A change of members no longer starts a round of heartbeats or sends an append for its commit alone, and it rides for up to 12 ms on others' frames and syncs. Three things broke, and the tests found each.

- A handover right after a change waited for that change's ride. It now hurries it.
- Followers did not hear that a move's *last* change was committed, and could elect nobody if the leader died within half a second. The leader now says so, unless the next change is about to.
- Scenes in `multiraft` that lose exactly one frame depend on frames leaving at once. Riding is an option that the node sets, so those scenes are unchanged and the simulator covers it.

Demote and remove stay apart. Voters now give a handover 400 ms to win its election, and a handover that has come back need not wait before the next.

## Chasing the last move

In the first headline run nearly everything had moved after 20 s, and the drain took 40.6.

| guess | evidence | outcome |
|---|---|---|
| The metadata leader encodes records by reflection | its profile | **Wrong.** Records were encoded by hand already, and that time was the lab's own listing of queues |
| Entries are fetched 256 KiB at a time, each after a sync | moves of 6.3 s, for a queue whose consumer lagged | Changed; we did not measure it alone |
| A filling copy's spills wait as housekeeping, though only a spill shows what else it lacks | reading | Changed; not measured alone |
| The first node to be drained sets off an evening out, which moves a few *large* queues as balance, at the lowest floor | the log had "evening out, groups=5" at 17 s, and four nodes then began to fetch afresh | **Right.** Nothing is evened out until the last node is drained |

Departing nodes serve most of the bytes, so they now hand over their busy and deep queues when the drain begins, and not when each move ends.

A later trace showed ten staying nodes receiving nothing while most took 500 to 600 MB, because the planner fills the emptiest disks first. It now weighs bytes that have yet to arrive four times.
Moves that were planned again after 7 s ran at the least rate, so a floor now counts work already done. Our first form of that let endless work raise its own floor for ever, and hung the scheduler's test.
Both together gave 25.3 s against 27.9, in one run each, which is within the scatter.

Runs that gave no verdict, all through our own scripts but the last: in two, of 40.6 and 29.2 s, the brokers or the lab were stopped before the backlogs had been read back (the first so reported them as lost);
one of `5234f1b`, of 32.8 s, lacked the shard with the largest queue; and before the last, seven machines were lost.

**What we would try next for the p99.** It is set by the few nodes that receive most, so take leaders off those for the length of the drain, and let a source refuse when its own clients suffer.
Give every node one deadline, that of the slowest, so that none hurries for nothing. The forecast of a dry run still uses fixed rates, and has not been compared with outcomes.

## A cheaper message: three designs that lost

All are in `6153c51`. One run each of 20 s, on 48 virtual machines of 2 cores under the headline's load. Runs of one binary differ by about 2% in CPU and 10% in p99.

| | cores of a machine; of those in Drover | writes to peers a second | confirm p50, p99, ms |
|---|---|---|---|
| as it is, twice | 1.34, 1.36; 0.51, 0.51 | 3,220; 3,150 | 50, 155; 49, 162 |
| four threads for Go, in case the poller's starved the others | 1.36; 0.52 | 3,150 | 49, 147 |
| a turn every 3 ms, and a round of the poller every 2 | 1.32; 0.48 | 2,970 | 54, 139 |
| the second follower rides, for up to 25 ms | 1.35; 0.51 | 2,930 | 44, 155 |

We had expected a quarter from the clock, as on one machine at five messages a queue. But here each link already keeps its frames apart, and 47 links with a frame every 15 ms cost the same whatever is in them.
Three fifths of a machine's CPU is the network's tunnel and the kernel. **Only fewer busy links would halve it,** and most of those join a publisher's node to a queue's leader, which placement cannot choose.
So the next design to try is to bring them together: send a client to the leader's node, or the leader to the client's. One connection for both directions was not built.

The price in latency and in rules was not worth 2%, so all three were removed in `4e0797f`.
