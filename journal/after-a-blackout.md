# After a blackout

**Problem.** With 54,000 copies on each node, and publishes that mostly wake an idle queue, confirms took 14 to 15 s at p99 after all nodes were started. The target is that queues in use confirm as usual after 3 s.
[Lazy starts](lazy-starts.md) had timed only the first confirm of each queue. `scenarios/dense-blackout.yaml` times how long it takes until the p99 of every later second is under 1 s, and until it is usual: twice the worst steady second's, or 30 ms.

## Where the time went

The first column is one run of that scenario on eight shared cores, with one cell for each node, from a scratch build that logged its copies' states ten times a second.
The second is one run on 56 machines with a million queues, 200,000 connections and 500,000 messages a second, from their logs and metrics. Both are before the changes. Times are seconds from the start.

| phase | 6 nodes | 56 machines | what the nodes did meanwhile |
|---|---|---|---|
| The logs are read, and the copies opened | 0.5 | 1.0 | Computing. A machine read 790 MB. |
| The metadata's voters have their state | 1.8 | 2.8 to 4.6 | Five computed, and the rest waited. The slowest counts, since after a power cut each must hear all. |
| The metadata has a leader | 2.0 | 5.3 | Waiting for the timers of an election. |
| Every cell is registered | 2.3 | 6.2 | Waiting: the leader let 16 subscribe in each round trip. |
| Shelves have their records and leaders | 3.9 | 10 | The leader's loop packed members for 1.3 s, between lookups. |
| Clients' queues are looked up | 6.6 | 11 | A lookup waited 1.7 s. Publishers' stood in line behind consumers'. |
| Consumers are back | 11 | 12 | On 6 nodes every loop was full, with turns of 100 ms. Each of a publish's ten steps waited for one. |
| The median is usual; the p99 | 12; 16 | 17; 28 | At full size: the 8 s of publishes that clients had kept, and 8,000 handovers on each node. |

Reading the log, which we had suspected first, was no problem. Neither were logins or leases.

With a consumer on each of 108,000 queues, the same six nodes on 16 crowded cores **needed 100 s.** Each channel had 256 queues roused ahead of its consumes, which run one by one. So 30,000 queues woke at once, the turns grew,
and each channel got through about eight consumes a second. In the smaller run, roused queues also went back to sleep before their turn came.

## The limit

| | seconds | how it was counted |
|---|---|---|
| Until a first confirm | 1 with 100,000 queues, 2.5 with a million | The voters' load, and then about 15 round trips in sequence, half of them with a sync. |
| The return of consumers | 0.4 ms of each of three loops for each | A wake or an election, the fence of its earlier self, and its own entry. The profile is flat. 36,000 consumers on 12 loops take 3.6 s. |
| Publishes that clients have kept | the outage, times the rate over the spare rate | At full size nodes confirmed 2.5 times the usual rate, so each second of outage costs another 0.7. |

**Queues cannot do without the metadata's leader.** A run may promise nothing before it is registered, or an old disk with the record of an orderly stop would pass for sound. A copy in doubt needs the holders of its group,
a login the latest revocations, and a publish through an exchange a lease. What a node had stored of any of those could be as old as its disk. So we made the way to the leader short instead.

## What changed

| change | what it gained by itself |
|---|---|
| **The last leader stands at once,** as soon as another member says that it does not lead. Its own vote on its disk tells it that it led, so this needs no record and no new message. | In a simulation a leader comes within 2 ms of the first copy's rejoining, where it took 100 to 300. 288 of 3,000 unused copies rejoin before a queue in use confirms, where 2,688 did. Before, half of the leaders on 56 machines handed over again within seconds. |
| The others wait 300 ms longer once they have heard it. If it has lost its last entries, the member that has them stands at once. | With the last leader 300 ms late, it is elected in 20 of 20 seeds. Before, a lagging node ran 12,958 campaigns for 7,800 groups of its own. |
| **Channels share the 256 queues that may be roused ahead.** One channel alone still has them all. | 20 channels wake 240 queues ahead, and not 5,120. It was not timed apart from the first row. |
| **A crowd's lookups share requests** of up to 64 names, under cluster version 7. A turn of the leader answers four times as many names. | 900 lookups take 18 requests. It was not timed alone, and matters only where one leader serves many nodes. |

The metadata's [load, its first subscriptions and its members](the-metadata-in-a-drain.md) were shortened at the same time. On 56 idle machines, those alone brought its leader after 2.1 s, and the last shelf's after 4.0.

## Result

Three alternating runs each on a quiet machine of 32 cores, with six nodes, 54,000 copies on each, 36,000 consumers and 1,500 messages a second, of which two thirds woke a queue. The host withheld up to 10 s of CPU in a run.
The second column has the first, third and fourth change, and an earlier checkpoint of the metadata. Nothing was lost.

| | before | after |
|---|---|---|
| p99 under 1 s after | 3.9, 3.3, 3.3 s | 0.3, 0.3, 1.2 s |
| p99 of the publishes due about 2.5 s after the start | 2,638, 1,466, 1,212 ms | 50, 60, 57 ms |
| p99 under 30 ms after | 9.9, 4.3, 5.3 s | 4.3, 4.3, 6.2 s |
| the cluster has converged after | 7.6, 10.0, 6.6 s | 2.4, 2.2, 2.8 s |

After a plain kill of four nodes with 54,000 copies and a consumer on every one of 72,000 queues, the p99 was 55 to 90 ms after 2.5 s, and last over 50 ms after 6 to 7 s. The old code was not run beside that.

The hardest case is a cluster whose queues are awake, since each then needs an election of its own. With 3,000 messages a second spread evenly over 48,000 such queues on four nodes, and all the changes,
the p99 was under 1 s after 1.25 s, 301 to 350 ms after 2.5 s, and last over 50 ms after 6.3 s, in two runs. In a third the host withheld 202 s of CPU, and those times were 6.2 and 11 s.

On 56 machines, one run each, on other hosts, and with the metadata's changes too:

| | before | after |
|---|---|---|
| the metadata has a leader | 5.3 s | 2.8 s |
| publishes are taken | 6 s | 3 s |
| the median confirm is under 200 ms | 16 s | 10 s |
| a request to the metadata, as the median node's mean over the first 7 s of service | 1,500 ms | 256 ms |
| handovers on the median node in those 7 s | 4,166 | 1,268 |
| the p99 is usual | 28 s | **not within 30 s** |

In the second run one host withheld half of its machine's CPU, before the blackout and after it. That machine led 18,000 queues, ran with turns of 100 to 400 ms, and fell further behind with the publishes that its clients had kept.
It was called sick 16 s after the start, and had handed over by 27 s. The p99 over all clients had been 8 to 9 s before the blackout too, though 0.5 s on the median client machine, against 5 to 9 s afterwards. No run separates that host from the changes.

**So the target is missed, narrowly here and by more at full size.** Confirms take tens of milliseconds after 2 s, but are usual only once the consumers are back.

A drain that began 3 s after the start took 6.8 s, in one run on eight shared cores (`dense-blackout-and-drain.yaml`). Its moves began at once, and shared full loops with the consumers that returned. No timer was waited for.

## What lost, and what was not tried

| option | verdict |
|---|---|
| Only look queues up while their channel's consumes get on, and let clients' wakes count against the pace of fences ([patch](after-a-blackout-lookahead.patch)) | It saves an entry for each consumer on paper. In three pairs of runs the p99 after 2.5 s was 120 to 291 ms against 55 to 90. The scene had shifted too, since more queues were awake when the nodes were killed. With no gain to show, it was dropped. The patch's test of the fences is unfinished. |
| While clients wait for starts, start only 32 idle copies at a time, until each has its leader ([patch](after-a-blackout-starter.patch)) | In the hardest case the p99 after 2.5 s fell to between 193 and 250 ms, but after 4.5 s it was 120 to 175 ms against 47 to 87, and the cluster converged 1 to 2 s later. A publish to a copy that has not started pays for its election, so to finish soon matters as much as to be gentle. |
| Pace consumes by the loop's lag | Not built. Publishers would gain 40 ms for a few seconds, and deliveries would lose seconds. |
| Start a voter's further cells while its first loads the metadata | Not built. They are ready 0.4 s after it, and the election and the registrations take that long. |
| Let a voter answer questions before it has decoded its state | Not built. The quickest voter would then count, and not the slowest: 0.25 s at full size, now that the load is short. |
| Keep the members of placement groups on each node's disk, and have the leader only confirm their checksums | Not built. It would save up to 1.5 s at full size, in which clients are still connecting. It is the next thing to try. |
