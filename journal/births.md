# Births on shelves

A million queues took 111 s to import and 130 s to declare. Just after the declares a copy took 16 KB of resident memory.
Each queue was made as three ordinary copies, held an election, was reported singly, and boarded a shelf only 5 s later. So it paid for all that [shelves](shelves.md) save, and for boarding too.

**Decision.** A new queue's first member leads term 1 without an election, and makes it as a seat. [docs/internals/shelves.md](../docs/internals/shelves.md#births) has the design.

| option | verdict |
|---|---|
| Each member makes the same shelf by itself, from the feed | Members see the catalog in different batches, so their shelves would differ. |
| A queue is only its record until its first use | A drain and a blackout would need a second kind of idle queue, with its own rules for old disks. |
| **The first member makes the shelf, and offers it** | Taken. An offer is already safe, so the only new rule is who may lead term 1. |

That rule is `FirstTermOnce` in the model. Without it, a first member that has restarted leads term 1 a second time, with another log.

## What each change gained

These are counts of CPU on a crowded machine, with six nodes and 120,000 queues that have a binding each. Births and the faster reading of files were not counted singly.

| µs for each queue | before | after |
|---|---|---|
| import, all nodes | 646 | 231 |
| import, the metadata's leader | 126 | 49 |
| declare, all nodes (60 connections before, and 300 after) | 1,430 | 657 |
| declare, the metadata's leader | 348 | 192 |

Resident memory just after the declares fell from about 16 KB for a copy to 3.4 KB, with 6,250 copies on a node. With 250,000 it was 1.44 KB.
Most of that is garbage, which Go collects only after two idle minutes. So a node that has fallen calm after a burst now collects, and returns its free pages. The 1.44 KB is from before that change.

## With a million

These ran at `43e42fec`, with 48 nodes of two threads each on one host of 32 cores, and a memory limit of 32 GiB. No older commit ran beside them. [The earlier figures](flat-catalog.md#what-bounds-imports-and-declares) came from such a host too, on another day.

| | target | runs | CPU for each queue: leader; all | CPU withheld |
|---|---|---|---|---|
| import | 30 s | **80.8, 74.6 s** | 40 µs; 364 and 317 µs | 2.5, 18 s |
| declare over AMQP | 90 s | **133 s** | 163 µs; 964 µs | 1.9 s |
| `million-power-cut` | 5 s | **5.44, 6.18 s** | | the same runs as the import |

On 56 machines, at `97ca09e6`, the declares took 143 s, and a blackout with 200,000 clients [took a minute](bugs/new-metadata-leaders-stall-after-a-large-blackout.md).

All three miss their targets. A million queues fit the default limits at that memory.

**Import.** About 22 s go to reading the file, 50 to 54 s to applying it, and 5 s to reading it back. The roofline is the leader's one loop, at about 40 s for its 40 µs.
Its profile is flat: the index of names takes 12%, bindings 12%, the table of queues 9%, publishing 9%, decoding each command twice 8%, and policies 6%.
Since those runs, an item of the file that differs from the one before only in its names is copied from it. That was not timed at this size.
To reach 30 s, a run of alike queues must be one item from the file to the feed. That was not built.

**Declare.** Each declare is a request, an entry's share, a reply and an update for three members, so the leader pays 163 µs where an import pays 40. Its loop is the roofline: 90 s allow it 90 µs.
The metadata has one entry in flight, and the 256 declarers each wait for their answer, so entries stay small. The rest is frames and system calls for each node. Births cut the CPU of all nodes from 1,560 µs, and did not shorten the time.

**Power cut.** The voters need 2.0 to 2.3 s to restore the catalog and elect a leader. That is the roofline while shelves ask their record's holders before they rejoin.
The rest is mostly the wait for the members of all groups, which are three million records from that one leader. Since those runs it packs a group once for all three holders, which by count saves 0.8 s of its 1.2. That was not timed.
To go far below 5 s, a node would have to store its groups' records.

**Memory.** A seat's live heap is about 215 bytes. On a voter, the log also keeps two buffers of the size of the catalog's checkpoint, which were 30 MB each with 500,000 queues. The target of 1 KB has not been shown.

## A member that was away

It used to wake every queue that had boarded without it, since its copies were behind their seats, or in doubt. Now an offer replaces such a copy, as a snapshot would, and the shelf takes its doubt.
Seats ignore that member's copies for 30 s, so that the offer arrives first. The model's rules for boarding were widened to match, and [their counter-examples](test-changes/births.md) still fail without them.

## Which queues sleep

Queues with priorities now board. Those with keys, or with up to about a hundred IDs for de-duplication, already did. More IDs exceed a seat's 2 KiB.
Exclusive and auto-delete queues are in no placement group, and still never board.

## Wrong guesses and finds

- **The time of the declares was thought to be their elections.** It is the metadata's leader.
- **The wider rule for boarding landed before the model's large scenes had run.** One of them then found two leaders in a term: a copy voted, boarded an offer of that same term, and voted again.
  The product was safe, since such a shelf is made with a vote for the offer's sender, which the model lacks. Both now board only a copy whose term the offer has an entry of, or a lower one, so the model checks what the product does.
- A session that rested on a shelf waited 250 ms after the shelf's election. A test that a review had asked for found that.
- In both runs of the import, the metadata's leader was unseated while the lab listed all queues. We blamed one slice that held the whole list, and the list is now encoded in pieces.
  But three nodes with 800,000 queues did not show it before that change, so **the cause is not known.** The host was saturated.
