# Many small backlogs

## The problem

A backlog of 100 KB to 1 MB costs by the copy, and not by the byte. v0.5.0 spent 2.5 to 3.3 ms on each, where its bytes cost 0.3 to 0.8 ms. On a quiet 32-core machine, with three cores for each node,
it took 29 s for 20,000 queues of 100 KB, and 9.5 s for 8,000 of 256 KB. Checked copies of those bytes took 1.6 and 2.0 s.

## What was tried

Each figure is one run on that machine, under load.

| change | 20,000 of 100 KB | 8,000 of 256 KB |
|---|---|---|
| v0.5.0 | 29.0 s | 9.5 s |
| A snapshot brings 160 KiB, not 64. Tasks are ranked singly. The window counts bytes, and 16 copies share their syncs. Blocks travel sealed | 23.8 s | 5.6 s |

I expected the larger snapshot to gain 2.4 times, as it had in a prototype without load. Under load it gained a fifth. The bodies still passed through the leader's loop and the receiver's log, clients felt that, and the pace held the moves back.

The larger snapshot could also exceed a small log's spare file. If another program had just taken the free space, that log then stood still for good. So a crowded disk takes no such bodies, and fetches them.

Shelves then took the steps of a move away, but only for bodies in the log. Those travel with the leader's offer, 2 MiB at a time, at a fixed pace for each leader.

| option for bodies on a shelf | why not, or why |
|---|---|
| Offers carry cold blocks too | A shelf would have eight seats of 256 KB. The leaders would send them, whatever their clients feel, and `drover moves limit` would not apply. |
| A shelf has files of its own | Boarding and waking would copy every byte. |
| **A seat keeps its own files, and its shelf is filling until all are synced** | It adds no message and no rule of safety. A seat is a filling copy for as long as its shelf is, which is never shorter than it would have been alone. |

That leaves the queues under 128 KiB, whose bodies were in the log. To fetch entries for seats would be a second path, through both loops and the receiver's log. Instead **a queue at rest spills from 32 KiB on.**
The log then need not copy those bodies forward, or read them at a start. The price is a file on each copy for such a queue, and a second write of its bytes. It applies only after 4 s without a publish, so a trickle pays nothing.
It does not apply while a copy's disk is full. There it took the last room: `TestHoardersBorrowOnlyOnce` failed at 17 of 40 seeds, and now at none. It had failed at one of them before.

The seats of one shelf are ranked together, by what the whole shelf lacks. If each went by its own size, every shelf would wait for its largest seat until the end of the drain, and a restart would lose all that was fetched.

The exhaustive model of shelves has no filling. `TestShelvesWithFiles` holds the seats to the simulator's audit of bodies, and 110 of its seeds passed.

## Results

One run of each, in turn with v0.5.0, on the same machine and with 25 s for the spills to end first. The host withheld under 2 s of CPU from each.

| queues | v0.5.0 | now | target | checked copy | p99 over the steady one: v0.5.0, now |
|---|---|---|---|---|---|
| 20,000 of 100 KB | 23.0 s | 4.95 s | 5 times: **missed**, 4.6 | 1.7 s | 3.5, 3.4 |
| 8,000 of 256 KB | 26.4 s | 5.8 s | 2.5 times: met in this pair, but **missed** against the 9.5 s above | 1.8 s | 2.3, 3.9 |
| 2,000 of 1 MB | 7.3 s | 3.5 s | twice: met | 2.0 s | 1.9, 3.5 |

**Every row misses twice the steady p99, and two are worse than v0.5.0's.** The p99 was 7 to 11 ms, against 2 to 3 ms. The cause has not been traced.
I suspect the steps of shelves on the staying nodes, which go at a fixed pace and do not yield to clients.

For the time, the roofline is the checked copy. A copy of 256 KB costs 2.2 ms of CPU on all nodes together, where its bytes cost 0.7 ms. A profile of the newcomer has no large item to cut:
a quarter is writing files, a sixth is reading the lane, and under a tenth is offers.
