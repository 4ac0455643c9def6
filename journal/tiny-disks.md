# Full disks that stayed stuck

## The problem

Between 1 and 4 in 100 seeds of the simulator's `Cramped` storm never came to rest, nearly all on disks of a few MiB. None lost a message. The same could happen at real sizes
when another program filled a disk during a burst. Every cause broke one invariant:

**An entry that adds no message can always be written, and never has to wait behind one that cannot.**

## It can always be written

The log accepted writes for which it had no file, and then could not free one. Its ledger missed the entries accepted earlier in the same turn, the rest of a segment that ends early,
headers, the spare file being allocated, and free space too small for a file. The reserve was for *small* entries, so small messages used it up, while a large batch of acks could not use it.
The ledger now counts whole files, and the last two are for whatever adds no message.

Fetched blocks and spills still asked only for the free space less the pending bytes. Pending records can need nearly twice their size in files, so a new copy took the room that its own log
had counted on (seed 7101272). They now see what is left after those files.

One cause was the simulator's. Its disk charged twice for a file with two names, so a copy could not be set aside on a small disk.

## It never waits behind one that cannot

A follower now tells its leader which entry it has no room for.

| that entry is | the leader |
|---|---|
| committed | sends a snapshot in its place. It used to do so only for a follower past its alarm |
| uncommitted, of the leader's own term, and no majority can take it | steps down and [withdraws it](../docs/internals/raft.md#a-leader-withdraws-entries-that-no-majority-has-room-for) |
| uncommitted, of an earlier term, and a majority refuses it | steps down, and does not stand for 4 s. The others elect one of their own, whose log replaces the entry |

The third row takes a restart or an election before the leader has withdrawn the entry.

A voter that has no room to finish filling helps to commit nothing. If another voter is gone too, nothing can be consumed to make the room. Counting that copy anyway would leave confirmed
messages on a minority, so it takes `drover proceed-without`. A second reading found three faults in the first version of that:

- A waiver outlived the return of its node.
- The wait could end with no new era and no warning, if the last node that was not waived came back and was not enough.
- After a waiver the copy went on filling for 5 s, and status advised the waiver again. Each repeat would have begun another era, and another 5 s.

## Bursts

Another program can take the free space before the log has measured it. What is on its way must then fit in the spare files.

| | |
|---|---|
| measure the disk before each large write | It did not help. The writes are already accepted |
| more spare files on a disk that is half full | It helped only with small segments, and only up to a fixed burst. Removed |
| bound what is on its way, once half of the disk is used | A disk with 400 GB free would drop large entries and defer publishes for no good reason |
| **the same, but only under 4 GiB free** | That is more than a fast disk can be sent between two measurements |

Each peer's window is then one segment, a leader admits a batch message by message, and a follower waits for earlier writes before it counts on more free space. The two scenes that
showed the fault now pass on 40 seeds of 40, half of them with 64 KiB segments, where one of them failed on 15 of 20. The wait that shielded the other is gone.

Three nodes with 8 GiB disks in memory ran 48 queues as fast as they would go. The machine's load was about three times its cores, so only a large difference would show.

| confirms a second | 20% full | 55% full, and so bounded |
|---|---|---|
| 1 KiB | 104,000; 110,000; 112,000 | 119,000; 115,000; 112,000 |
| 64 KiB | 1,770; 4,240; 3,660 | 2,080; 4,040; 3,390 |

No connection was blocked. A closed window asks its peer for a round trip. It first did so at every look, and now does so once.

## A hold that never ended

`TestSickDisks`, seed 4203989, blocked publishers for a disk that had been replaced minutes before. Their session had nothing pending but held publishes, and only pending commands made
a session look for another leader. It polled the dead node for ever, and repeated that node's last reason. A session whose polls go unanswered now asks around like any other.

## Advice

`no_metadata` now names `drover recover --metadata`. For a queue that is wrecked and also lacks a majority, status advised both `salvage` and `recover`, and `salvage` then refused.
Both now say that the majority comes first.

## What is left

The target was no failure in 20,000 seeds, and **it is not met.** Of 3,660 fresh seeds after the last change to the log, one fails: 7202210. Of about 4,500 before it, only 7101272 did.

- **Seed 7202210.** A voter is gone for good, the leader has uncommitted entries of an earlier term, and the only other voter has no room for them. The absent voter may have committed those entries,
  so they cannot be withdrawn, and `proceed-without` does not help. Status advised `drover recover`, which refused because a majority answered. It now leaves such a voter out of that count,
  and when it was run by hand in that seed the queue went on. The simulator's operator does not run it. A cure that loses nothing would let the full voter take those entries as holes, once the absent one is waived.
- **A copy cannot be set aside on a disk with no room at all,** since that writes a small log of its own. After that recovery the full node kept its diverged copy, and so stayed full.
- A program that takes over 4 GiB, or half of a smaller disk, in an instant and during a burst can still stall that node's log until some room is freed.
- Withdrawing is argued and tested, but is not in the model.
