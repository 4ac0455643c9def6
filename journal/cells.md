# Cells: several event loops on one machine

**State:** the rules and the simulator are merged. A real process still runs one cell, and what follows about `--cells` describes the unmerged series.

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
| `--cells` is raised | The new cells start once the first has joined, and take their share like any new node. |
| `--cells` is lowered | Every cell on the disk still starts, since it votes. Those past the number are superseded, so they take no clients and their copies move. |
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

Placement never asks a pair for that move, and calls it off if the group has shrunk to two meanwhile. So a cluster of two machines cannot lower `--cells` until it has a third, and status shows those queues as blocked.
The mend is joint consensus between two even sides. `member` allows only odd ones, and `rejoin` and the model assume that, so it is a change of its own.

## Rejoining: the trap that was on no list

A restarted copy stops waiting for a quorum once more of its members are in doubt than may fail together. It counted replicas.
In a move between siblings, {A1, A2, B} is a quorum. If machine A is restored while B is away, A1 and A2 are two suspects, so they would have stopped waiting for B, which alone has what the three committed.
That loses a confirmed message after one failure. Suspects are now counted by machine, and a sibling's answer is not taken as proof that it has not failed too.

I found this by reading. The storms would hardly have: the reserves last for one entry. `TestSiblingsInDoubtAreOneFailure` holds it. **The model has no machines yet, and must get them.**

## Every place that counts or names nodes

| place | rule | built |
|---|---|---|
| `meta`: `Holder`, `running`, `setVacant`, `admit` | First cells only. The others follow. | yes |
| `meta`: `Select`, `editNodes` | A name selects all cells in one entry, with those that are no longer wanted but still vote. It is listed once. | yes |
| `meta.CheckDrain` | Counts machines. | yes |
| `meta.FinishDrain`, `controller.finishDrains` | The machine is drained when every cell is empty or down. | yes |
| `meta.reopenDrain` | Reopens the whole machine. | yes |
| `meta.canTake`, `Place` | Refuse siblings, and a further cell in the metadata. | yes |
| `meta.checkMemory`, `Cluster.Spared` | Count cells, since they are about one loop's load. | unchanged |
| `meta`: `Finalize`, `Raise` | Count cells: each has a disk to pin. The messages may repeat a name. | unchanged |
| `meta.DeleteSetAside` | Goes to every cell of the name. The directories' names are random, so only the right cell acts. | unchanged |
| `meta.SetStopLease`, `controller/stop.go` | Use `Select`, so they cover all cells. A lease ends with a cell's run, and should end with the first cell's. | partly |
| `controller.refusalToGrow` | Counts machines. The founder's own cells are no growth. | yes |
| `controller.joinIfRunning`, `runningNamesake` | A further cell contends for its number, and not for the name. | yes |
| `controller.checkMassFailure` | Counts machines. | yes |
| `controller.checkHealth` | Each cell is down, lost, full or sick by itself. Full and sick should be the machine's. | with the ledger |
| `controller.checkDisks`, `skewedClocks` | One sample for a machine. | yes |
| `controller.tooFew` | A sibling of a member is no further node. | yes |
| `controller/revoke.go` | Counts machines, as `core/cutoff.go` does. `largeAbove` counts cells, as the mesh's strain does. | yes |
| `controller/warnings.go` | A machine is named once if any of its cells is down. Irreparable racks count machines, but their room is counted once for each cell. | partly |
| `controller`: status, preview | One row for a machine. The preview's used bytes are the first cell's. Lists of names in `blocked` and `queues` can repeat one in a move between siblings. | partly |
| `controller.isStopping` | By cell. All cells stop at once, so a temporary queue could go to a sibling only in the moment between. | no |
| `placement`: `weigh`, `welcomes`, `targets`, `destination`, `callOff`, `bestStopgap`, `lightestDraining` | Go through `admits`. | yes |
| `placement.leastCrowding` | Does not count a member's siblings as free nodes, or a copy would wait for room that cannot help. | yes |
| `placement`: `shedCopy`, full and cramped nodes | A sibling has the same disk, so it is no relief. | yes |
| `placement.MetaVoters` | First cells only. | yes |
| `placement`: weights, shares, room, `suspects` | Must be by machine. Today a machine of three cells gets three shares, and its free room counts three times. | with the ledger |
| `placement/graph.go` | Links grow with the square of the cells. Lay one ring for each cell number, so that like cells are neighbours. | no |
| `reconcile` | Decision 3. | yes |
| `rejoin` | Suspects by machine. | yes |
| `core.metadataHolders` | First cells only. | yes |
| `core/cutoff.go` | Polls one cell of each machine. A group that votes on one machine is no company. | yes |
| `core.canServe`, `Sessions.ReachesALeader` | A sibling's sole copy counts as a leader that is reached. It only steers new clients. | no |
| `registrar.Founding` | Only first cells have addresses in `--join`, and no new cell starts before its first has joined. | yes |
| `registrar`: `proceed-without` | A name means those of its cells that are awaited or silent. | unchanged |
| `steward/stop.go` | A stopping node waits only if another machine stays. | yes |
| `steward.Recreate` | Picks any open cell for one copy. | unchanged |
| `steward/room.go`, `peer/room.go` | Windows are for each cell, and should be shares of the machine's. | with the ledger |
| `peer/search.go` | A sibling is no relay and no scout. A sibling of the target is of little use either. | partly |
| `peer`: size strain, marks | By cell. A sibling's memory of a mark is only further evidence. | unchanged |
| `node`: ports, TLS, secrets, collector, password checks, latency | One for the process. Connections are dealt to the cells in turn. | yes |
| `node`: memory plan, connection limit | Divided among the cells. The catalog's part is the first cell's. | yes |
| `node`: `/v1/replicas`, state hashes, metrics, health checks, `inspect`, salvage | Cover all cells. Refusals and warnings in `/metrics` are only the first cell's. | partly |
| `gateway`, `broker`: limits for a user or a vhost on a node, and strangers | Are now for each cell, so they multiply. They need one account for the process. | no |
| `x-local-random`, local placement | "Local" is the cell. It should be the machine. | no |
| `admin/rabbit`: `health.go`, `vhosts.go` | Count and list machines. | yes |
| `admin/rabbit/clients.go`, `node/clients.go`, `node/recover.go` | Ask every cell. A list of silent nodes can repeat a name. | unchanged |
| `cli`: `roll`, `aside`, `wreck`, `recover`; the runbooks for backups and disks | Go by status, so they see machines. The paths of a further cell's set-aside files lack its directory. Not tried with cells. | no |
| `test/model`, `test/blackbox`, `test/power` | Need machines of several cells. | no |

## Designed, and not built

**One ledger of disk room.** Each log takes all free space for its own, so cells together can overshoot the alarm, and a drain that does not fit can be accepted. That is why `--cells` is 1 by default.
The ledger belongs to the process, and `core.Config` gets a handle to it. It has the one measurement of free space, the system account, the vhosts' floors and the reservations of moves, keyed by group and not by cell.
A cell draws a *grant* of a few segments from it under a lock, and spends that on its own loop without one. So the hot path stays free of locks, the sum of the grants never exceeds the disk, and the simulator stays deterministic.
Each cell keeps its own reserve segments, so that it can turn its log over when the disk is full; the number of cells must therefore be bounded by the disk's size too.
A move between siblings reserves like any other, since both copies exist for a while. The first cell reports the disk, and `Full` and `Sick` follow it as the rack does.
In `placement`, the fields for bytes, room and weight move from `node` to a `machine` that nodes point to, and a machine's share of copies is split evenly among its open cells.
The simulator then needs one capacity for a machine's disks: today they fill together only when another program takes the room.

**Zones.** Failure domains nest: zone, rack, machine. The machine is a rule and lives in the ID. Zone and rack are preferences, can change, and live in the first cell's record.
`Zone` joins `Rack` in `following`, in the claim and in `admit`. In `placement`, crowding becomes a pair, members in the zone and then members in the rack, compared in that order; a rack's key includes its zone.
`inRack`, `keepsRacks`, `leastCrowding` and `setShares` are the four places that compute it. `reconcile.crowds` compares the same pair. `admits` does not change.

**The metadata's own loop.** The metadata stays on cell 0, and that cell is left *bare* when its machine has others: placement treats it as departing for queues alone, and the dealer passes it over.
The alternative, a new cell for the metadata, would move one group and not thousands. But founding, `--join` and the waits of a sole voter would all have to be argued again.
The price of a bare first cell is that an upgraded machine copies its queues to its siblings once, at the pace of balancing, and that groups of two stay where they are.
`--cells` then counts the cells for queues. Whether a machine of two cores gains from a bare cell must be measured.

**The number of cells** should follow `GOMAXPROCS`. Three cells cost 38% more CPU than one at a moderate load, and a saturated cell keeps 1.4 to 2 cores busy. So the first guess is a quarter of the cores, from 1 to 8.
A cell that is empty and not wanted should stop, and its directory should be deleted. Today it runs idle. Siblings should pass frames in memory; today they use TCP and TLS on the machine's own address.

## Checks

The simulator's `Cells` storm plays the ordinary, ambush, regrouping, blackout, sick-disk and upgrade storms on machines of one to three cells, and changes the number between starts.
Kills, power cuts, pauses, cuts, stalls, full disks, empty disks and restores strike a machine's cells together. Damage and errors of reads and writes strike one cell, which also makes cells restart and be born again singly.
Its limit on destroyed copies counts a machine's cells as one, so it destroys both reserves of a move between siblings at once.
Each new configuration is checked against where the cells really run, and not against their IDs. Three planted bugs show that the checks notice.

Seeds 600 to 1199 pass with the simulator as it is now. Seeds 0 to 599 passed on earlier states of it.

On real processes, `TestMachinesChangeTheirCellsUnderLoad` goes from one cell to three and back, through a first cell that has lost its log, and a kill with a reboot.
`scenarios/cells-smoke.yaml` drains a dead and a live machine. Two runs of `drover-lab chaos --serve-args=--cells=3` passed. The roll from the released binary passes with one cell. Cells after that roll, and a power cut, have been tried only in the simulator.

The storm found no fault in the product, and two in my model of the process. A cell that failed to start restarted its siblings too, so two such cells doubled their attempts each second, and seed 609 never ended.
And the simulator did not start an unwanted cell whose directory held only set-aside files, so nobody could delete them (seed 619). The real process starts every directory, and now the simulator does.

Two of my own scenes were wrong at first. A scene with one queue passed with the planted bug in it, so it now has thirty.
And the scene of a lone founder rebooted that machine after it had refused a second one. A sole voter then waits for the nodes in its `--join`, and the refused node does not end that wait.
The scene now restarts the process without a reboot. By my reading cells play no part in that wait, but I did not try it with one cell.

## What it gains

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
The same 48 connections and 1,000 queues also make smaller batches on more links, and siblings talk through TLS. I have no profile that separates these. Like-numbered neighbours and frames in memory are the first things to try.
Uneven traffic, light load and small machines have not been measured, so the rule for the number of cells is still a guess.
