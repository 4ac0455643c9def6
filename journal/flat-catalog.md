# A catalog without an object for each queue

**Problem.** Once idle queues cost their nodes little ([shelves](../docs/internals/shelves.md)), the metadata was what a million queues paid for. An earlier prototype showed
830 bytes for a queue on a voter and 870 on each of its nodes, all of it in objects that the collector scans. A drain derived, sent and reported a record for every queue that it moved.

**Roofline.** A queue of a placement group differs from its neighbours by an ID and a name: about 20 bytes, and as much again for an index by name. A binding adds its key and two references.
In a drain, the leader need only read that each queue has arrived. That is one row for each queue, and the time of a row is that of its cache misses. One cost about 0.5 µs on our busy development machine,
so the design counts misses and not instructions.

## What was built

| part | before | now |
|---|---|---|
| a member's record, on voters and on its nodes | an object, with slices and a table | a slot in a flat chunk, with keys to two pooled parts. It is decoded when it is asked for |
| the index by name, and bindings | maps of strings and pointers | flat |
| what the leader knows of a member | a row of pointers, or a track while it had no leader, waited or was unheard | a flat row. Those three states are classes too |
| a shelf's report | did not exist | one report that names its seats |
| a group's new placement, on a node | a record derived for each member, in one turn | derived only for the copies that are awake, 64 in a turn |
| `meta.State` | 230 methods on one set of fields | parts that own their fields, and 116 methods of its own. The parts are embedded, so their methods are still reached through it |

`BenchmarkMillionQueues` drives one real controller with a million queues on 48 nodes, each with a binding. A tenth have arguments in common, and one in a hundred has its own.
These are **one run each** on a quiet 32-core machine, with at most 0.4 s of CPU withheld. The later run reports its queues as shelves, which the earlier could not.

| | before | now |
|---|---|---|
| a voter's heap, bytes for a queue and its binding | 1,198 | 192 |
| the leader's heap beyond that | 309 | 51 |
| a node's feed, bytes for a queue | 870, by the prototype's measure | 73 |
| encoding a snapshot; restoring it, ms | 1,498; 5,995 | 374; 960 |
| all nodes' first reports to a new leader; later full reports, ms | 1,208; 1,442 | 1,034; 253 |
| a rack's drain: sending members to their new nodes; taking reports, ms | 660; 914 | 171; 157 |
| the longest turn while its plan is applied; while reports are taken, ms | 23.7; 4.1 | 1.5; 0.6 |
| a node goes down, ms | 77 | 0.6 |
| applying a declare and a bind, µs | 19.0 | 18.2 |
| **a page sorted by messages; a scrape's sums,** off the loop, ms | 304; 286 | **620; 640** |

The last row is the price: whoever reads every queue now decodes every row and name. Readers that ask at the same time share one sort.

## Options that lost

- **The controller knows the shelves.** It could settle a shelf in one step, without a row for each seat. But the fact of which queue is on which shelf would have two owners, and a queue that woke between two reports
  would be settled by a shelf that it had left. The report that names its seats has no such state, and costs 0.3 µs for each queue that moves. A differential test feeds the same random reports to rows and to tracks, and compares
  every view. It found one real error, in the removal of old copies. Of five errors that we then planted, the tests of rows missed three. Two now have tests; that a row passes on the report of a deposed leader has none.
- **A snapshot made of the flat chunks.** It would restore at the speed of a copy, but would tie the stored format to the layout in memory, and be a second format to keep. We first made the existing packed format restore
  straight into chunks, and stopped there. Adding to the index by name and to the groups in sorted batches halved it again, from 2.0 s on the development machine. So **0.96 s is under a second, but not well under.**
- **Records stored with their placement group.** A drain would then read them in order. But every other access is by ID or name, and would pay one more miss.
- **Imported queues that are born as seats.** Only queues with default settings could be, since the others must first apply their settings. And the leader's loop, not the births, bounds an import: see below.

## Wrong guesses

- We took the first reports to a new leader to be bound by decoding. They are bound by two misses for each queue, to find its group and to insert its row, and hardly gained.
- We took an import to be bound by Raft. A third of it was the reading of JSON, which went through every value several times to refuse duplicate keys and inexact numbers. One scanner and
  parallel decoding took that from 6.5 s to 1.2 s of serial time for 100,000 queues, on the development machine.

## What a queue is charged

Under version 6 a durable queue with small arguments counts for 256 bytes and its name and arguments, and each copy for 4 KiB instead of 11. An idle copy takes about 1 KiB.
The charge is higher because the catalog has a quarter of the memory, and a node must still have room if all of its queues wake at once.

## What bounds a drain with dead leavers

In `scenarios/drain-rack-dead.yaml` the control plane mostly waits. A silent node is suspected after 0.75 s, and was marked down 0.5 s later, and only then were the moves that needed it planned again.
Planning, the commit, the feed, the moves and their reports then took about 0.35 s together. The lab's own check of the majority adds about 0.5 s to `majority_done_s`.
So the planner now passes over a suspected node, for small queues. A test on the simulated clock shows the half second. **Real processes have not confirmed it,** and the target of 1.5 s is not met:

| `majority_done_s` on a 32-core machine (CPU withheld, s) | before | now |
|---|---|---|
| one run each, without shelves, and before that change | 3.37 (5.7) | 2.19 (30) |
| three runs each, with both, on a starved host | 5.81 (331), 3.17 (11), 3.56 (131) | 8.29 (316), 5.62 (174), 3.35 (154) |

The second row proves nothing either way. Its first and last figures of withheld CPU for this tree also cover a run of the next section.

In a run on 56 machines the metadata's leader was a leaver. Its successor answered no status for 5 s, while it waited for the first reports of two throttled nodes. Moves went on meanwhile.

## What bounds imports and declares

**Neither target is met.** These are one run each, with a million queues and their bindings on 48 processes that share a starved 32-core machine. The lab then gives a node at most two processors, where the target's machines have eight.

| | before | now | target | CPU for a queue: the leader; all nodes |
|---|---|---|---|---|
| an import | 150 s | 111 s | 30 s | 78 µs; 955 µs |
| declares over AMQP | 264 s | 853,000 in 135 s, when we stopped it | 90 s | 190 µs; 1,560 µs |

The earlier figures are the prototype's study, on another day. On 48 machines the declares took 170 s, both before this work and after it.

- An import spends about 40 s before its first queue, on reading and checking the file, and 15 s after its last, on the bindings and on reading the catalog back. With four cores the first part took about 20 s.
  Half of that is still serial: three passes over the JSON, and several over the names.
- Queues are then made at 19,000 a second, and declared at 7,000. Both follow the leader, whose profile is flat: applying a declare takes about 14 µs, of which no part takes over 4,
  and the rest is decoding, sending records and taking the reports of births. Over AMQP a queue is two commands, each with its own request and reply.
- To reach 30 s, a run of alike queues would have to be one item from the file to the nodes: checked, resolved, placed, sent and reported once. That is a new form of command, update and report, and was not begun.

## Ten million

We lifted the bounds on queues (1,200,000) and on the snapshot (256 MiB) in a scratch build, and ran the same benchmark with ten million queues in 20,000 groups, without bindings.
This is **one run,** on the crowded development machine, in CPU time of the working thread. No real processes were run at this size.

| | ten million |
|---|---|
| bytes for a queue: on a voter; more on the leader; in a node's feed | 96; 49; 68 |
| the longest turn of a declare, a takeover, a report or a drain | 12 ms |
| a rack's drain on the leader's loop, in all | 5.6 s |
| a snapshot: its size; encoding; restoring | 470 MiB; 2.2 s; 18 s |
| all nodes' first reports to a new leader | 18 s |
| a page sorted by messages; a scrape's sums, off the loop | 14 s; 13 s |

So memory and the loop's turns would allow it. **The snapshot stops it first,** since a new voter gets that in one frame. Next come the 18 s in which a new leader answers no status, and the lists that read every queue.
Both bounds therefore stay.

A later try used real processes: twelve nodes on one 32-core machine, with both bounds lifted and a memory limit of 96 GiB, imported ten million queues without bindings. It is one run, and we stopped it after 200 s.
The lab took about 70 s to write the file. The importing node then read and checked it for about 100 s before the first queue, and the largest node grew to 14 GB. By one node's count of copies, queues then came at about 24,000 a second, which would have taken seven minutes more.
There was no error and no change of leader up to there, at about half a million queues. So the try shows only that one file of that size is slow, and says nothing about serving them.
