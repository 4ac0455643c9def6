# Loans: how a backlog takes its own retries on a full disk

## The problem

A retry is saved before its job is freed. On a full disk a large queue had no room for that, and [its worker stopped](bugs/retries-stall-on-full-disks.md). Any cure must still keep one vhost from taking the room of the others.

## Options

| option | result |
|---|---|
| Let every letter with one target pass | Not built. A source keeps its letters behind one that waits, so such a loop grows until the disk has no room for a delete. |
| Size a queue without its outgoing letters | Not built. It has the same hole, and does nothing for a job that is published again. |
| Let a queue pass its peak by a little | Not built. The peak follows the queue, so the little would add up without end. |
| A loan above a fixed size, counted for the whole vhost | Chosen. |

The first loans took at most a third of the free space for one queue, and half for a vhost. That passed in the simulator, and we took it for enough.
On real disks of 256 MiB the loop stopped after about 4,000 rejects. The records of deaths had added 1.8 MB, which only acks repay, and the log had taken all but 1.8 MB of the disk for its own files.
So a letter for a queue whose consumers have nothing ready gets the larger share that small queues with consumers had already.

## What it does not do

A loan is the leader's, and is not stored. A new leader lends again, from what is then free.

No loan makes room. If the records of a backlog's deaths need more than the disk has free, its letters wait until the disk is enlarged.
That is [an open bug](bugs/records-of-deaths-stall-a-full-disk.md).

## Spills on a full disk

With loans alone, a real loop stopped after about 4,800 rejects. A full disk took no spills, so each round moved the backlog from dense cold files into the log, and the waste there added up to all that was free.

`6375a40c` had a log with under half of its reserve copy dense segments too. It was taken back because `TestAQueueWhoseLettersFindNoRoomCanBeDeleted` failed, and we guessed that the copies used up the spare files.
That was wrong: all four spares were there throughout. The disks rested 1 KB above the threshold, and the delete's own entries took them under it. Copying then freed room, letters began to leave, and a delete waits while they do.

Copying also mended only the sample. We simulated disks of 256 MiB with five sizes of message, from 64 kB to 3 MB, and three ways to retry: by a reject, by a publish to the same queue, and by one to a retry queue. Each ran once.

| option | loops that finished, of 15 |
|---|---|
| Copy dense segments | 3. Large entries leave the end of each segment unused, and a copy does so again |
| Spill past the alarm, and checkpoint as soon as that frees room | 12 |
| That, only once the alarm is on, with messages waiting for the spills that are not paused | 10. Messages took the room in the second for which a spill pauses |
| **Spill past the alarm, with messages waiting for every spill that fits** | 13, and it needs no copying |

[The two that still stop](bugs/large-held-jobs-stall-full-disks.md) republish jobs of 3 MB with a prefetch of 50, which is two thirds of the disk. No spill was waiting there. By reading, the worker holds those messages, and a message that is held stays in the log.

## A vhost's loan

A loop's records can be many times its vhost's limit, and [no order of the letters avoids that](bugs/retries-stall-a-full-vhost.md).

| option | result |
|---|---|
| Count every message as 1 KiB | Not built. It shrinks what existing limits hold, and does nothing for a limit that is set after the backlog. |
| Let every letter with one target pass | Not built. Letters for a queue that nobody reads would then grow without need. |
| Let those pass that a consumer has rejected | Not built. They wait in line behind expired ones. |
| **Do not count the letters that wait, up to a quarter of the disk's free space** | Chosen. A letter then waits only for room that a consumer can free. The limit is there to protect the disks, and the bound still does. |

At first the letters counted for a quarter of the limit, and stopped counting at once. Three guards of the limit then failed by 1 to 7%, in scenes that had never stalled.
With half of the limit and a wait of 10 s, only a long chain of delays borrows without needing to.
On real nodes, a chain of eight delays that nobody consumed then stored over five times its limit. So the loan also needs somebody who could repay it: a consumer in the vhost, or a client that has given that letter up.

That was no bound, since one idle consumer met it: [a vhost passed its limit many times over](bugs/loan-passes-a-vhosts-limit.md). So the loan is now a multiple of the limit too.

| bound | result |
|---|---|
| The limit once, for every letter | Not built. The loop of 20,000 small jobs under 1 MiB needs over six times that. |
| 1 KiB for each message | Not built. An empty message takes 13 bytes, so that is eighty times the limit. |
| **The limit once, and eight times for letters that a client gave up, up to 256 MiB** | Chosen. A large limit is passed by little, and a small one by few bytes. |

A chain of four delays of 15 s still borrows without need for rejected letters: it peaks at 5.3 times the limit, and finishes at 2.5 without a loan.
A loop that needs more [waits](bugs/late-retry-loop-outgrows-its-loan.md). With this bound it is safe to lend to a letter with several targets that have a dead-letter exchange, as long as only one has a TTL.

## Packing in place of the loan

Eleven times the limit broke the promise of v0.4.0, which is three. No later or rarer loan could mend that: the loop of 20,000 jobs must hold them all with two records, at 464 bytes each. So the records had to shrink.

| a head with two records | names of 5 bytes | of 17 | time |
|---|---|---|---|
| as it is | 460 | 615 | |
| S2 with a dictionary | 132 | 203 | 2 µs |
| its better mode | 105 | 163 | 10 µs |
| **deflate with a dictionary** | 83 | 137 | 16 µs, and 2 to unpack |

The times are from one run on a busy machine. Deflate needs no further library. A codec of our own for `x-death` would be smaller still, but would have to keep whatever clients write there, byte for byte.
Only vhosts with a limit pack, so no other pays for it. A message's accessors unpack, so no reader can miss the new form. A delivery is charged to its node's memory as if it were unpacked, since a client can make 4 KiB pack to 100 bytes.

With the room of v0.4.0, the plain loop then passed, at 92 bytes for each job. The loop that also feeds an audit needs 114, and stopped: the last job's first death must fit in twice the limit, beside all the others' second records.
So a letter that a client has given up gets half of the third limit at once. By these sizes, a limit of up to 32 MiB now lets about as many jobs go round as with the loan, and a large one three times as many.
