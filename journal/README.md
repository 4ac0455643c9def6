# Journal

One file for each decision, written when it was made: the problem, the options and their numbers, and the wrong guesses.
Figures in these files belong to the commit of their day. The current ones are in [docs/performance.md](../docs/performance.md).
The *first round* of work ended at `97d89e8`. Its entries use the names and paths of that time, and a row says what has been overturned since.

| the main job | |
|---|---|
| [single-server-changes](single-server-changes.md) | the order of steps in a move, and its exhaustive check |
| [reserves](reserves.md) | how a queue survives a lost disk in the one step that it has two voters; its witnesses are overturned by [rejoining](rejoining.md) |
| [pacing](pacing.md) | a rate beat a window; the metadata leader was the rest of the tail |
| [snapshots-off-the-loop](snapshots-off-the-loop.md) | freeze on the loop, encode and decode off it |
| [cold-files](cold-files.md) | backlogs leave the log for files with replicated addresses, and Pebble lost; overturns where [shared-log](shared-log.md) keeps them |
| [silent-stalls](silent-stalls.md) | a stall that was the lab's error, six that were real, and the pace of repair |
| [placement](placement.md) | few neighbours, without losing balance; [capacity](capacity.md) adds disks and traffic |
| [capacity](capacity.md) | placing by disk and by load, and holding only the publishers concerned; adds bytes and traffic to [placement](placement.md), which counts only copies |
| [metadata-feed](metadata-feed.md) | a node's cost follows what it hosts |
| [scale](scale.md) | what broke first at each size; partly overturned by [packets](packets.md) |
| [declare-storms](declare-storms.md) | a question that was asked more often the slower its answer came; its "what still fails" is overturned by [overload](overload.md) |
| [baseline](baseline.md) | the first whole version, and its figures |

| the way of a message | |
|---|---|
| [one-loop](one-loop.md) | batching by turns, Raft without ticks, snapshots that are pulled; [cold-files](cold-files.md) has how backlogs move now |
| [sessions](sessions.md) | why an election or a move is invisible to clients; its 1.25 s is overturned by [overload](overload.md) |
| [delayed-acks](delayed-acks.md) | one entry a message, against eager acks and commit notices |
| [routing](routing.md), [routing-leases](routing-leases.md) | routing on knowledge that may be stale |
| [relays](relays.md) | going around a broken link; overturns "a one-way link looks like a failure", and the 15 s of `/readyz` in [cut-off-nodes](cut-off-nodes.md) |
| [overload](overload.md) | a detector that follows the round trips, and a throttle; overturns the fixed 1.25 s, and "what still fails" in [declare-storms](declare-storms.md) |
| [packets](packets.md) | where the CPU goes on separate machines, and frames kept apart; overturns "never waits for more" in [scale](scale.md) |
| [cut-off-nodes](cut-off-nodes.md) | when a node should let its clients go; partly overturned by [relays](relays.md) |
| [gateway](gateway.md), [transport](transport.md) | what a connection and a frame cost; the one budget is overturned by [limits](limits.md) |
| [limits](limits.md) | one kind of account for all that a client can cost; overturns "back-pressure is one number" in [gateway](gateway.md) |
| [cpu](cpu.md) | waking threads, and fresh memory |
| [polling](polling.md) | one thread reads all the peers, in rounds |

| disks | |
|---|---|
| [shared-log](shared-log.md), [log-or-pebble](log-or-pebble.md) | one log for all groups, against Pebble; backlogs have since left it for [cold-files](cold-files.md) |
| [sync-spacing](sync-spacing.md) | syncing less often, to confirm sooner |
| [crash-recovery](crash-recovery.md) | telling a tear from corruption; setting the whole disk aside is overturned by [repair-by-the-record](repair-by-the-record.md) |
| [rejoining](rejoining.md) | evidence instead of a timer, and the outage that each design costs |
| [old-disks](old-disks.md) | telling an old disk from a crash; its wait, its loans and its setting aside are overturned by [rejoining](rejoining.md) |
| [repair-by-the-record](repair-by-the-record.md) | damage costs only what it hits; overturns setting the whole disk aside in [crash-recovery](crash-recovery.md) |
| [full-disks](full-disks.md) | spare files, retried writes and slow disks; overturns "a failed sync stops the node" |
| [recovery](recovery.md) | going on from a minority; its order by the clock is overturned by [era-order](era-order.md) |
| [dead-letters](dead-letters.md) | dead letters that arrive once; overturns the documented limit that they may come twice |
| [queue-time](queue-time.md) | a clock for TTLs that nobody can set |

| checking, and people | |
|---|---|
| [bugs](bugs.md) | each bug, and what found it |
| [checking](checking.md) | why the lab is as it is, and the first round's fault runs, soaks and black-box checks, with every failure; its clean bill is overturned by [shields](shields.md) |
| [simulator](simulator.md) | whole clusters from a seed, and what millions of seeds found; its limits on old disks are overturned by [rejoining](rejoining.md) |
| [model](model.md) | an exhaustive model of what we add to Raft, and the eight holes that it closed |
| [last-seeds](last-seeds.md) | the largest batches of seeds, the two losses that they found, and what still fails |
| [era-order](era-order.md) | two recoveries are ordered by the metadata, not by the clock; overturns that part of [recovery](recovery.md) |
| [names](names.md) | a removed name stays removed, and a stray cannot take one |
| [level-soak](level-soak.md) | what grew in the soaks, and what grows for good |
| [shields](shields.md) | every place where a check steered around a fault, and what became of it |
| [black-box-check](black-box-check.md) | the independent check of rejoining; overturns the clean bill of [checking](checking.md#the-black-box), whose scenes had shields |
| [hostile-check](hostile-check.md) | the second attack on the limits; overturns their list being complete, and the bound on policies, in [limits](limits.md) |
| [test-changes](test-changes.md) | every change to a fault test, judged by someone else |
| [compatibility](compatibility.md) | what real clients found |
| [everyday-requests](everyday-requests.md) | RPC, reads and prefetch beside RabbitMQ; overturns "a global prefetch applies to each consumer" and reply queues |
| [operator-surface](operator-surface.md) | the commands, the API and the console |

## Targets that the first round missed

These figures are history: see [docs/performance.md](../docs/performance.md) for the current ones. Median (worst) of three runs at `b691ee7`, unless a row says otherwise.

| target | measured | why, and what to try |
|---|---|---|
| confirm p99 of 20 ms while a rack moves | at `9fb2dea`, 28 (37) ms, and 47 (47) with 6 GB of backlog. The best runs had 15 and 18, and `b95e436` had medians of 14 and 17; that difference is [not traced](../docs/performance.md#moving-a-rack). Adding a rack: 19.6 (23), and 23 (30) at `b95e436` | The copies share one disk with all 48 logs. Steer the pace by the tail and not by the mean; write bodies with direct I/O. [pacing](pacing.md), [sync-spacing](sync-spacing.md) |
| 10 ms with nothing moving | 10.3 (11.8) ms at `9fb2dea` | That disk's rate of syncs: with the data in memory it was 4 ms. [sync-spacing](sync-spacing.md) |
| 20 ms at 60,000 a second | 46 (48) ms at `9fb2dea`. Earlier, deliveries fell 1 s behind | Brokers and lab take 27 of 32 cores; one short run on a faster machine had 12 ms. Put clients' sockets on the poller, and sync without a thread. [polling](polling.md) |
| 20 ms where the leader lived, after a loss of nodes | 20.2 to 59 ms | It was 17 to 33 ms before the fault, on a machine that was short of CPU. The same remedies. |
| twice the steady p99, on 48 machines | 2.4, 1.8 and 2.6 times; 1.7 with slow disks | Not traced. Those machines' network takes more CPU than Drover does. The pace watches only commit latency, so it does not see a gateway's wait. [scale](scale.md) |
| 250,000 queues declared on 1,000 nodes (earlier commits) | refused once, with 2,048 declarers | The metadata leader flooded its own network with questions to founders. Reproduced and fixed on 48 processes, but not repeated on 1,000 nodes. [declare-storms](declare-storms.md) |
| a node's cost flat up to 1,000 nodes (earlier commits) | flat when idle, not under load | Clients at random nodes need a link to every leader. [scale](scale.md) |
