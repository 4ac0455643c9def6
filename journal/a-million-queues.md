# A catalog of a million queues

**Problem.** Declares were refused from about 500,000 queues, because the catalog's weight in a snapshot had reached 256 MiB. We did not know
what else would break beyond that, so we lifted the bound in a scratch build and wrote `BenchmarkMillionQueues`. It drives one real controller with
a million queues on 48 nodes. Each has a binding, a tenth have a TTL and a dead-letter exchange, and one in a hundred has arguments of its own.

    go test ./internal/control/controller -run none -bench MillionQueues -benchtime 1x

The figures are the CPU time of the working thread, from one run each, on a machine that was heavily overloaded. Nearly all of this work
waits for memory, so expect less on a quiet machine. No cluster of real processes has been run at this size. `scenarios/million.yaml` is there for that.

| longest turn of the loop, ms | before | after | by which change |
|---|---|---|---|
| the start of a term | 2,167 | 3 (816 in all) | parts |
| a rack's drain is applied | 2,693 | 14 (1,959 in all) | parts |
| a node goes down | 286 | 9 (243 in all) | parts |
| the stored bytes of a vhost with a limit, twice a second | 369 | 0.01 | running sums |
| the input of a plan, a page of queues or a scrape | 28 | 0.1 to 0.3 | frozen views |
| freezing the state for a snapshot | 24 | 0.3 | chunks |
| a batch of 1,000 reports | 30 | 12 | chunks |
| `Rewind` | 4,988 | 1,714 | a change is indexed by what differs |

| | before | after | by which change |
|---|---|---|---|
| a voter's heap, bytes for a queue and its binding | 2,429 | 1,090 | shared arguments; no map for one binding |
| the leader's heap beyond that | 648 | 631 | |
| a snapshot, likewise | 526 | 63 | packing |
| encoding and restoring it, off the loop, s | 4.9, 15.6 | 2.2, 8.8 | packing |
| applying a declare and a bind, µs | 30 | 24 | |
| a page sorted by messages; a scrape's sums; an empty plan, off the loop, ms | 443; 487; 710 | 382; 473; 804 | none: the difference is noise |
| one report of every copy, on the loop, s | 11.1 | 9.1 | |

We measured only before and after all changes. The last column is from what each row's code touches.
The first two rows mattered most. A leader that is silent for 1.25 s is voted out, and the next would have begun with the same turn.

## Records in chunks

`meta.Ordered` was one slice with tombstones, and each node's groups were in a map that was sorted for every use. Now both are chunks of 256 that are
copied on write. So the state, the views and a node's groups are frozen for a few words a chunk, and a lookup among consecutive IDs touches one slot.
`base/chunked` does not fit, since it is an array and these sets have holes.

## Sharing

Equal arguments are one table, through a small memo that belongs to the process. A table in the state, with counts of its users, would share exactly, but would not help
the nodes that only receive records, which are most. The memo also keeps the CBOR of settings, in both directions. `Settings` stays a value in the record: a pointer would save about 150 bytes
more, and would change every comparison.

## The snapshot: packed, and not in parts

The plan was to store and send snapshots in parts. The benchmark showed first that a record took about 430 bytes, most of them the field names of its settings in CBOR.
A million would have been 526 MB, to be written by every voter however it was cut.

| option | for | against |
|---|---|---|
| parts, in the old encoding | no bound but memory | 526 MB for each checkpoint; a new kind of record in the log, with its own recovery, reclaiming and damage; a transfer with a window and resends |
| compression | one call to a library | Equal states must give equal bytes, also across releases. What a catalog will take cannot be known when a declare is applied |
| **dictionaries for profiles, arguments and nodes** | 63 MB; the log and Raft do not change, so crashes, damage and full disks are handled as for any checkpoint | the bound stays; one record of 63 MB |

Only the last was built. The bound is still 256 MiB, but under version 3 it counts what is packed: 128 bytes for a queue that shares nothing, and small arguments once for a vhost.
A record can outgrow its 128 bytes later, through recoveries that make its counters large. A frame has 192 MiB more than the bound with its margin, which covers that.
A whole catalog for an export or an import is packed too. Otherwise it would no longer have fitted in a frame, which nothing would have shown until somebody exported a million queues.

The limit of 1,200,000 queues is separate, so that the refusal names a figure which an operator can plan with.

**What parts would still gain.** A checkpoint is copied into the log on the loop, and the node's confirms wait for its sync. We did not measure that. For 63 MB we expect tens of milliseconds
on the loop, and some hundreds on the disk. It happens once for every gigabyte or more of the metadata's log, and when a voter is added.

## Declares

We expected one dominant cost, and there is none. With 8 nodes and 40,000 to 48,000 queues, the metadata leader's process used 4.75 s of CPU in 10 s. A third was the garbage collector.
Applying entries took 10%, reports 6%, requests 3%, its own copies' bootstraps 3%, and reviews of the plan 5%. A holder's largest share was system calls, at 21%, and bootstraps took 7%.
With 6 nodes, a queue and its binding cost 2.7 ms over all nodes before these changes, 0.63 ms of it on the leader's. The lab now reports both figures.

Each of the lab's 256 connections waits for a question to the founders, a commit, the copies' first sync and an election, so few declares share a frame or a sync. A million in 120 s leaves 0.12 ms
of the leader's loop for each. **That target is not met, and nothing here comes near it.** It needs queues that are born dormant, and that send no report of their own.

## What is still open

- **A new leader** has its tracks after 0.8 s, but must then take three million reports, for about 9 s of its loop, and again in each minute. The profile is cache misses on the track, its view and its record.
  We left that alone, since reports by placement group remove it.
- **`Rewind`** still rewrites every record in one turn. It follows only an operator's recovery or waiver of the metadata. With placement groups there are few generations to move.
- **A voter's restart** decodes for about 9 s, a quarter of it in growing two maps, and then replays up to 16 times the snapshot's size of log.
- **A plan** still reads every queue, off the loop.

## Wrong guesses

- That the old weight was several times the real size. That holds for a queue without settings. A quorum queue with a delivery limit weighs about what it takes,
  and one with long dead-letter names of its own takes a third more than it weighs. Version 2 must keep that weight.

## Tests that changed

`TestTheCatalogsWeightBoundsItsSnapshot` and `TestTheCatalogsWeightCoversWhatAPolicyAddsToRecords` compare a packed snapshot with the packed weight, which is smaller. The former now runs under both versions.

## Attack

An independent check made 9,800 random declares, binds, unbinds and deletes on real processes, with chunks of 4 records and parts of 3 groups, and ended with 2,613 queues and 2,446 bindings.
The cluster went from the first release to this one, back, and forward again after a kill of all nodes. It was then finalized and restarted, had a disk emptied, and had two of its three nodes replaced.
At each of ten stops, every node's export had exactly the queues and bindings of the client's own model. No restart changed an export. Nothing was tried at a large size.

## Traps

- A new field of `Queue`, `Settings` or `Binding` must go into packed.go too. `TestPackingKeepsEveryFieldOfRecordsAndBindings` fails until it does.
- `Args` of a record or binding are shared across the process. Never write to them.
- While `term.loading`, the leader takes no message and proposes nothing. While `!tracker.assessed()`, tallies lag and no plan starts. The simulator's clusters are smaller than one part, so only parts_test.go reaches those states.
- `weight.encodedBytes` must stay exactly as released, since version 2 decides by it. Version 3 subtracts `savedBytes`.

## What placement groups should do

This was our advice before they were built. [placement-groups](placement-groups.md) says which parts were taken.

- Keep `Desired`, `Leaving`, `Generation` and `Settled` out of a grouped queue's record, or a plan is still 500,000 new records of 450 bytes. The group has its members as an `Ordered`; `holdings` then index groups, not queues.
- A queue's generation must never go back when it changes group or gets its own placement. Take generations from one counter for the cluster; `Rewind` then moves that counter and a few thousand groups.
- Give a track only to a group, and to a queue that is an exception (busy, deep, blocked, leaderless). `tally` is already a sum of views, so a group's view can count with a weight. That deletes parts.go.
- Let a node report for each group: copies, leaders, how many are settled at generation G, and an order-free hash of the IDs that it holds. Exchange IDs only on a mismatch; that replaces `missing` and the sync in each minute.
  A count alone cannot show a forgotten or deleted queue.
- Pages and sums need each queue's statistics. Have leaders send them only when they change, and keep them in a flat array without pointers; an idle queue's are zero and need no entry.
- Make the group part of the profile in packed.go. `InitialMembers` and `InitialRuns` are the largest remaining part of a record, and can be shared by all queues born in one generation of a group.
