# Cells: several event loops on one machine

## The problem

One loop caps a node. Three nodes saturate at 113,000 to 160,000 messages a second, and leave most of 32 cores idle.
A prototype that ran two whole nodes in each process gave 1.9 times the rate at the same CPU for a message. It had 41 lines, because nodes share nothing.
But only its racks kept two copies of a queue off one machine, and racks are a preference. With too few racks, one machine could have confirmed alone.

A *cell* is a whole `core.Core`, with its own identity, loop, log and gateway. A *machine* is one process with one data directory, and is what operators call a node.
Dividing one node's queues among loops was the alternative. It would reopen the arguments for rejoining and fencing, which cells almost leave alone (see "Rejoining").

**The rule: two cells of one machine never vote on the same side of a group's configuration.** So a majority of three or more voters always spans two machines, and two voters are on two.
A group has fewer copies than it asks for if machines are too few, as it does today.

## Decision 1: the machine is the lower half of the node's ID

| option | for | against |
|---|---|---|
| The same `--name` | No new identity. | It must be looked up in the node's copy of the cluster, which is published later than the placements that name the node, and may lack nodes for good after a recovery. So every rule needs a case for "unknown". `rejoin` and `peer` cannot look it up at all. And a spare that takes a name is another machine: a pair could no longer move to it. |
| The same name, and another cell number | Keeps today's behaviour for spares. | The lookup remains, and the relation is not transitive. |
| The first cell's ID, in each record | | The lookup remains, and that ID changes when the first cell's files are set aside. |
| A field in `member.Config` | The group's own truth. | A new format for every group's entries and snapshots, and bytes for each of a million copies. |
| **32 bits of `ident.Node`** | `a.IsSibling(b)` is a pure function of two IDs. It cannot be stale or unknown, and works in every layer. No format changes. | An ID now has a meaning. |

I began with the name, and dropped it while writing the case for "unknown" in `reconcile`.

Every existing ID is random, so every existing node is a machine of its own, and a cluster of one-cell machines behaves exactly as before. The simulator's other storms draw the same IDs.
Two machines share their 31 random bits with a chance of 5 in 10^10. They would then be kept apart like siblings, which is safe.
A cell that is born again draws its former ID with a chance of 2 in 10^10. A split of 48 and 16 bits would have made that 1 in 65,536, which is too much.

The rule rests on one local fact: all cells of a process have the same machine in their IDs. `peer.Identify` checks it at each start.
The cell's number is not in the ID, since today's IDs have no room for it. It is in `meta.Node.Cell`, and a join under another number is refused.

**The one place for the rule** is `ident.Node.IsSibling`. `placement.admits` is the one gate through which every pass adds or moves a copy, and it looks only at a set of members.
So placement groups can use it unchanged: a group of queues is a `placement.Queue` with more bytes.

## Decision 2: the first cell speaks for the machine

Today's data directory is cell 0. It alone holds the name, claims the rack, answers `--join`, founds a cluster and votes in the metadata. So the rules for names and for founding are untouched.
It also says how many cells are wanted (`LastCell`). A further cell's state, rack, maintenance and `Superseded` are derived from its first cell's record, in `meta/cells.go`. No command sets them apart.

A further cell lives in `cell-N-MACHINE/`. The machine is in the name so that a first cell without an identity learns it before any log is read. A file would have been a second thing to sync and to find damaged.

| event | what happens |
|---|---|
| The disk is emptied, or a spare takes the name | A new machine. When its first cell takes the name, all cells of the old one are superseded in the same entry. |
| The old disk returns | Its further cells join as superseded, and vote until their copies have moved. If its first cell takes the name back, they are all wanted again. |
| The disk is restored from a backup | Each cell finds out by itself that it is old, as a node does today. A cell that the backup lacks starts empty, and replaces the record of its number. |
| One cell's files are set aside | It is born again on the same machine, and replaces its former self. Its siblings keep their identities, also if it is the first cell. |
| Directories of two machines are mixed | The process refuses to start, and says so. |
| A copy of the directory runs elsewhere | Its cells have the same IDs, and the later run wins, as today. A cell that it has made anew displaces nobody, since its address is not the first cell's. |
| `--cells` is raised | The new cells start once the first has joined, and take their part of the machine's copies. |
| `--cells` is lowered | Every cell on the disk still starts, since it votes. Those past the number are *surplus*: see decision 6. |
| Cluster version 2 is active | Only cell 0 runs, and its record has no new field. After the upgrade it joins again to claim its cells. |

A cell's address is its machine's, with `/N`. Each cell has its own `Transport`, so frames cross no shared lock. The first cell's listener hands a connection over after the handshake.

## Decision 3: a newcomer takes its sibling's place, and no other's

The rule is enforced three times. `placement.admits` never plans a breach. The metadata refuses one in `canTake`. `reconcile` chooses only steps that keep the rule on the way,
and then checks the configuration that the step would give, by separate code.

Desired members on distinct machines are not enough, because the way there matters. From {A1, B, C} to {A2, C, D}, replacing B by A2 first gives machine A a majority.

| voters | a move from A1 to its sibling A2 |
|---|---|
| 3 or 5 | The usual swap. A1 and A2 are reserves on opposite sides, so the group bears the loss of both. |
| 1 | A regrouping from {A1} to {A2}. A promotion would have looked like two copies. |
| 4 | Demote A1, and then promote A2. Three voters bear as many failures as four. |
| 2 | **It is not done.** To promote first gives A a majority, and to demote first lets B confirm alone. |

Placement never asks a pair for that move, and calls it off if the group has shrunk to two meanwhile. So such a queue stays on its cell until it has a third copy.
The mend is joint consensus between two even sides. `member` allows only odd ones, and `rejoin` and the model assume that, so it is a change of its own.

## Rejoining: the trap that was on no list

A restarted copy stops waiting for a quorum once more of its members are in doubt than may fail together. It counted replicas.
In a move between siblings, {A1, A2, B} is a quorum. If machine A is restored while B is away, A1 and A2 are two suspects, so they would have stopped waiting for B, which alone has what the three committed.
That loses a confirmed message after one failure. Suspects are now counted by machine, and a sibling's answer is not taken as proof that it has not failed too.

I found this by reading. `TestSiblingsInDoubtAreOneFailure` holds it.

**The model later showed that I had overstated the danger.** Its `siblings` scenes count a machine's cells as one failure, and pass with the change. But with either half of the change taken out, the two scenes in which both
siblings forget pass too. A copy that finds too many suspects does not stop waiting: it waits for every holder instead, and B is one.
The change stays, since it states the rule where it belongs, and does not rest on the list of holders being up to date.

## Decision 4: placement chooses machines, and cells afterwards

At first every cell was a node to the planner. A machine of three cells then got three shares, its free room counted three times, and links grew with the square of the cells.

| option | for | against |
|---|---|---|
| Each cell sees its own bytes and 1/N of the free space | No change in placement. | A queue larger than 1/N of the free space could never move, so a drain that fits would be refused. |
| Nodes point to a shared record of the disk | Exact. | Weights, shares, the making of room and the graph of links must each learn of machines, and so must every later rule. |
| **Merge a machine's cells into one node, and choose the cell in a last pass** | The rest of the planner is unchanged, and its cost follows the machines. | Cells need their own small balancing. |

A cell that is down or replaced without its siblings stays a node of its own, under the older rules in `machine.go`. A machine takes no copies while one of its cells is expected back.
Otherwise the first cell to return from a restart would look like a machine with a quarter of its share.

A copy prefers the cell number that its queue's other copies have, unless that cell has a tenth of a share more than the emptiest. With equal machines over 90% of queues are on like cells, so a cell replicates with one cell of each neighbour.
Sessions still go from any cell to any other. Only copies of up to 32 MiB move between cells, so that finalizing an upgrade does not copy every backlog on its own disk.
Busy queues that share a cell part once that has lasted for two minutes, as between machines.

## Decision 5: the first cell is left to the metadata

A first cell that has siblings is *bare*: placement and the dealing of connections pass it over. A new cell for the metadata would have moved one group and not thousands.
But founding, `--join` and the waits of a sole voter would all have had to be argued again. `--cells` counts the bare cell, so `--cells 2` is one loop for the metadata and one for all else.

A bare cell holds no queue, so it found itself cut off whenever the metadata had no majority, and closed the ports of a machine whose queues still worked. Cells now share that finding (`core.Siblings`).

Does it pay on small machines? `drain-rack` has 48 nodes with `GOMAXPROCS=2`. These are three runs of each in turn, with 4 s of steady load, on a quiet 32-core machine whose host was starved during the first.

| | confirm p99 in the drain, ms | steady p99, ms | drain, s | cores, steady | memory, MiB |
|---|---|---|---|---|---|
| one cell each | 169, 46, 59 | 24, 16, 17 | 3.4, 2.8, 2.7 | 17.4, 17.3, 17.6 | 3756, 3755, 3921 |
| two cells each | 95, 44, 48 | 23, 15, 15 | 3.4, 2.9, 2.9 | 17.6, 18.4, 18.7 | 4415, 4379, 4395 |
| two on the metadata leader only | 93, 47, 38 | 29, 15, 15 | 3.2, 3.1, 2.7 | 16.9, 17.4, 17.2 | 3770, 3698, 3664 |

By the medians the loop takes a fifth off the drain's p99, but the ranges overlap. On every node it costs 17% more memory and 6% more CPU, and on the leader alone nothing that shows.
So in a cluster of 16 machines or more, a voter takes a second cell however small it is. It does so only while it is nearly empty and nothing is down or draining.
A voter that is chosen in the middle of a drain would otherwise move all its copies just when that hurts most.

## Decision 6: a cell that is not wanted is only bare

At first such a cell was superseded, like a replaced disk. That gave `Superseded` two meanings, and on two machines status showed its queues as blocked for ever. That will not do for a number which changes by itself.
It is now an ordinary member that takes nothing new, and gives up what can move. When no record names it, the metadata retires it. It deletes its directory once it has erased its last copy, on the usual proof.

## Decision 7: the number follows the cores, once there is work

Three nodes and the load share 32 cores, with 1,000 saturated queues of 1 KiB messages, for 4 s. Each figure is one run. The host was busy during all but those in bold.

| cells for queues | thousands a second | messages for a CPU second, in thousands | cores for each node |
|---|---|---|---|
| 1 | 141, **163** | 23.6, **27.2** | 2.0 |
| 2 | 195 | 17.3 | 3.7 |
| 3 | 284 | 19.1 | 5.0 |
| 4 | 223, 249, **338** | 14.8, 15.7, **20.3** | 5.0 to 5.6 |
| 6 | 237 | 10.3 | 5.8 |
| 1, with `GOMAXPROCS=4` on 16 cores | 154 | 26.1 | 2.0 |
| 2, likewise | 238 | 25.6 | 3.1 |

A saturated cell keeps 1.4 to 2 cores busy, two cells pay on four processors, and six gain nothing on a share of eleven. So the rule is one cell for 2.5 cores, rounded.

But cells that are not needed are not free. With ten queues and 2,000 messages a second, five cells on each of three nodes had the same latency as one (p50 2.0 ms, p99 3.4 ms),
and took 22% more CPU. Idle, they took 254 MiB against 134, and 0.125 cores against 0.05. So a node starts with one cell, and takes the others when some node of its cluster has over 128 copies,
1,000 connections or a busy loop. The price is that the first queues move once, and that connections which were there before stay on the first cell.

`GOMAXPROCS` says nothing of the other nodes on a machine, and 48 of them would each take eight cells. Counting the cluster's loopback addresses would be wrong for nodes that are pinned to their own cores, and for network namespaces.
So a node counts the `drover serve` processes whose affinity overlaps its own. It cannot see those in other containers.

## Every place that counts or names nodes

| place | rule |
|---|---|
| `meta`: names, `Select`, `CheckDrain`, `FinishDrain`, `reopenDrain`, `checkMemory` | By machine. |
| `meta.canTake`, `Place` | Refuse siblings, and a further cell in the metadata. |
| `meta`: stop leases | A further cell has its first cell's, so the lease ends with that cell's run. |
| `meta`: `Finalize`, `Raise`, `Cluster.Spared` | Count cells, since each has a disk to pin and a loop. Messages name a machine once. |
| `controller`: growth, mass failure, revocations, `tooFew`, clocks, warnings, status, preview | By machine. A list names a machine once. |
| `controller.checkDisks` | One sample for a machine, and not the bare cell's. A slow or failing disk makes every cell sick. |
| `controller`: down, lost, stopping | By cell. One cell that is stopping closes its machine to placement. |
| `placement`, `reconcile`, `rejoin` | Decisions 3 and 4. |
| `core/cutoff.go` | Polls one cell of each machine. One cell's company counts for a sibling that knows the same revocations. A sibling is no leader that is reached. |
| `core/history.go` | A second history condemns every cell. I had missed this: only the first cell set its files aside, although the others' queues may have clashing IDs too. |
| `registrar` | Only first cells found a cluster. A name means those of its cells that are awaited. |
| `steward/stop.go`, the stop of the process | A node waits only if another machine stays. No cell stops before all have handed over, since its sole copies serve its siblings' clients. |
| `peer/search.go` | A sibling is no relay and no scout. A sibling of the target may still be tried, which wastes a probe. |
| `gateway` | Connections and strangers are bounded for the process. Accounts of memory are divided. |
| `broker` | Limits for users and vhosts count over the cluster, so they never multiplied. What a node may send past `max-stored-bytes` did, and is now summed. `x-local-random` means the machine. |
| `--moves-max`, `--scrub-rate`, `drover moves limit` | Divided among the cells; the last among those that are fetching. |
| metrics, health checks, `/v1/replicas`, `inspect`, `salvage`, `recover` | Cover all cells. Set-aside files go to the data directory itself, so every documented path holds. |

## What is left

- A connection cannot change its cell. Those that were open before a node took more cells share the metadata's loop until they close.
- A small node that becomes a voter while it has copies keeps one cell. So after the first voters have been replaced, the metadata leader of small machines has clients again.
- A first cell that started alone kept accounts for the whole memory limit until the next start. That is [fixed](bugs/first-cell-keeps-the-whole-memory-plan.md).

## Checks

The simulator's `Cells` storm plays the ordinary, ambush, regrouping, blackout, sick-disk and upgrade storms on machines of one to four cells, and changes the number between starts.
Kills, power cuts, pauses, cuts, stalls, full disks, empty disks and restores strike a machine's cells together. Damage and errors of reads and writes strike one cell, which also makes cells restart and be born again singly.
Its limit on destroyed copies counts a machine's cells as one, so it destroys both reserves of a move between siblings at once.
Each new configuration is checked against where the cells really run, and not against their IDs. Three planted bugs show that the checks notice.

Seeds 500 to 699 of this storm and of `SharedDisks` pass, and seeds 200 to 499 of this one passed a little earlier.

Seed 59 found a fault in placement. A first cell died while its disk was full, and was born again. Its record stayed `Full`, and a sibling is no relief for a full disk, so on three machines the metadata kept the dead voter for ever.

On real processes, `TestMachinesChangeTheirCellsUnderLoad` goes from one cell to three and back, through a first cell that has lost its log, and a kill with a reboot.
`scenarios/cells-smoke.yaml` drains a dead and a live machine. Two runs of `drover-lab chaos --serve-args=--cells=3` passed.

I also ran the runbooks, the power cuts, `test/deploy`, `test/blackbox`, `test/lab` and `interop` on a build in which every node has three cells. That found three faults which the simulator could not:

- After a whole cluster was restored, `proceed-without` covered only the first cells, and the queues then waited for the others.
- Each cell read the secret's file by itself. So a warning about that file outlived a reload, and a cell that started later could have had another secret than its machine.
- Cells find that they are cut off at different moments, and a client that one had sent away got in at another. The machine now has one verdict.

One run of the independent check of the promises, with three cells on every node and before they shared a ledger of disk room, held 67 promises and broke none. Three have no rule there, and one of its 26 acts was cut short.

The model's two large `siblings` scenes have 19 and 9 million states. The `SharedDisks` storm gives a machine's cells one small disk. Its first failures were disks that four empty logs filled, so a real cell now sizes its files by its part of the disk.

At first the storm found no fault in the product, and two in my model of the process. A cell that failed to start restarted its siblings too, so two such cells doubled their attempts each second, and seed 609 never ended.
And the simulator did not start an unwanted cell whose directory held only set-aside files, so nobody could delete them (seed 619). The real process starts every directory, and now the simulator does.

Two of my own scenes were wrong at first. A scene with one queue passed with the planted bug in it, so it now has thirty.
And the scene of a lone founder rebooted that machine after it had refused a second one. A sole voter then waits for the nodes in its `--join`, and the refused node does not end that wait.
The scene now restarts the process without a reboot. By my reading cells play no part in that wait, but I did not try it with one cell.

## What it gains

This was the first measurement, before the bare cell, like cells and frames in memory.
Three nodes on a quiet 32-core machine, 1,000 evenly loaded queues, saturated for 6 s, on one disk, with every message checked. The commit before cells and this one ran in turn, three times.
Each figure is a run, in order. The host was busy during the first round.

| | thousands a second | messages for a CPU second, in thousands | p99 ms | cores of the nodes; of the load |
|---|---|---|---|---|
| 1 KiB, before | 93, 140, 134 | 15.7, 24.3, 23.2 | 958, 307, 317 | 5.8; 4.8 |
| 1 KiB, 1 cell | 131, 144, 139 | 21.4, 24.6, 24.1 | 545, 299, 307 | 5.9; 4.8 |
| 1 KiB, 2 cells | 210, 248, 230 | 17.4, 19.9, 18.7 | 391, 196, 233 | 12.3; 8.6 |
| 1 KiB, 4 cells | 248, 291, 305 | 15.3, 17.3, 17.5 | 356, 191, 188 | 17.0; 8.1 |
| 100 B, before | 209, 186, 186 | 46.9, 42.9, 42.5 | 187, 208, 215 | 4.4; 5.1 |
| 100 B, 4 cells | 377, 412, 460 | 27.6, 28.9, 31.5 | 142, 122, 112 | 14.3; 10.4 |

By the medians, one cell is no slower than before, two give 1.7 times the rate, and four give 2.2 times at both sizes. The targets of 2.5 and 4 times are against the first release, which was not in this comparison.

**My guess that a message would cost the same CPU was wrong.** It costs 1.25 times as much with two cells, and 1.35 to 1.5 times with four. Nodes and load together used 25 of the 32 cores then, so shared cores may explain a part.

This is the default against the first release, in turn, with three nodes on the same machine, 4 s of load and every message checked. It includes all other work since that release.
The default took four cells for queues, except with ten queues. The host was busy during the first and third runs of the new build.

| | first release | now | by the medians |
|---|---|---|---|
| 1,000 queues, 1 KiB: thousands a second | 128, 142, 158 | 352, 413, 338 | 2.5 times |
| the same: thousands for a CPU second | 23.4, 25.3, 27.7 | 16.9, 19.9, 18.3 | 1.4 times the CPU |
| 100 B: thousands a second | 249, 238, 250 | 635, 607, 557 | 2.4 times |
| the same: thousands for a CPU second | 64, 61, 64 | 36, 35, 33 | 1.9 times the CPU |
| 10,000 queues, Zipf 1.1, 81,000 offered: thousands delivered a second | 47, 52, 46 | 81, 81, 81 | it keeps up |
| the same: confirm p99, ms | 5964, 4112, 5800 | 72, 62, 77 | |
| ten queues, 2,000 a second: confirm p50, ms | 1.84, 1.78, 1.94 | 1.60, 1.66, 2.00 | 0.9 times |
| the same: cores | 2.7, 2.6, 2.7 | 1.8, 1.8, 2.0 | 0.7 times |
| the same, idle: MiB | 130, 130, 130 | 134, 138, 138 | 1.06 times |

Cells that start on demand are as fast as `--cells 5` from the start, which gave 340, 415 and 371 thousand. Declaring the queues takes 0.34 s in place of 0.22, which is what the first release takes.

### Why a message costs more CPU, and what limits the rate

The aim was 0.6 times the CPU for a saturated message, and 4 times the rate at 100 B. Neither is met.

- **Spare processors cost a fifth.** The same five cells with `GOMAXPROCS=5` in place of 21 gave 404, 414 and 387 thousand a second, at 23.5, 24.4 and 22.7 thousand for a CPU second. That is 1.07 times the first release's CPU.
  Two cells with `GOMAXPROCS=4` cost the same as one. My guess is that Go spends idle processors on spinning and on marking. I did not make a node lower its own `GOMAXPROCS`, having measured only these two points.
- **At 1 KiB the one disk is probably the limit.** Three copies of 413,000 messages are 1.27 GB a second, which is the most that three writers got from such a disk.
- **Like cells and frames in memory did not close the gap.** Four cells cost 1.34 times the CPU of one afterwards, and 1.35 to 1.5 times before. I did not measure either by itself.
- **The profile is flat.** System calls are 17 to 20%, copying 9 to 11%, AES 4 to 6% and checksums 2 to 4%. No function of Drover's own has 1.5%.
- At 100 B the entry is the cost. An entry waits for company only while its loop lags, so I expect four quick loops to make smaller entries of the same window than one slow loop. I did not count them. [A later trial](saturated-cpu.md) did not bear that out.

### A trial of batching that gave no answer

We ran ten settings once each, at 100 B and at 1 KiB: fewer processors, entries that wait longer for company, and a least time between a busy loop's turns. The code is on the branch `batching-trial`.
The host withheld a third of the CPU that the runs asked for. Two runs of the *same* default setting gave 207,000 and 101,000 messages a second at 100 B, so no setting can be judged.
For what it is worth, the best runs let entries wait even while consumers lacked credit: 638,000 a second at 100 B and 389,000 at 1 KiB, which is no more than the default gives on a quiet host.
