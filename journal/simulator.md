# The simulator

Real processes give a few dozen fault runs an hour, and a failure does not come back when asked.
The bugs that matter here need three things to go wrong within a round trip of each other.
So `test/sim` runs whole nodes (`core`: log, Raft, queues, metadata, broker) on one goroutine
in simulated time. Only sockets, the AMQP codec and HTTP are left out.

    make sim SEED=41          one run, told as a story, with every copy's state if it fails
    make sim SEEDS=0:10000

## What it judges

- **At every turn:** one leader a term; the same entries, states and configurations on every copy; no replica ID
  used twice; no learner promoted while behind; no copy erased without committed proof; no error logged.
- **At every confirm:** the message is in a committed entry. For one commit in 128, copies of the voters' disks
  are crashed and recovered, and a majority must have the entry. That does not rely on the log's own word.
- **Within five minutes of the heal:** every publisher gets a confirm, every queue is emptied, members match
  metadata, no ghost copy is left, drained disks hold no body, and the status says so.
- **At the end:** the same history checker that judges real clients.

## Choices

| choice | why |
|---|---|
| Whole nodes, not Raft alone | The bugs that it found ([bugs.md](bugs.md)) had all passed their own packages' tests. |
| A few kinds of fault a run | With all at once, losses of power and majority would leave little running for the subtle ones to hit. Not measured. |
| Crashes aimed at events | A move takes a few milliseconds, so a crash at a random time rarely lands in one. |
| A dying process gets a few more disk calls | A write and its sync are one piece of work. Without this no write would ever be torn. |
| Scenes set by hand, beside the seeds | Any change of code sends a seed on another course. Each scene in `found_test.go` fails with its fix taken out. |

## Numbers

At commit 0de8516, seeds 0 to 9,999 took 3 min 36 s on 11 busy cores (0.16 CPU-seconds each), and none failed.
They held 6.1 million confirms, 565,000 membership changes and 127,000 faults. The slowest came to rest after 1 min 51 s.
At fd19876, seeds 10,000 to 17,999, never run before, passed too. 200 seeds, each run twice, sent the same bytes at the same times.
The first 10,000 had 15 failures, from at least six causes, so a few hundred seeds prove little.

## Where the faults stop

Only faults that destroy data have limits (`damage.go`). One disk is damaged at a time. A disk goes back in
time only if its witnesses can save what they saw, and return within the witness wait.

There was a third limit, until [reserves](reserves.md) made it needless. It was learnt here, and these were our notes. To replace a voter that is down, a queue has two voters for one step. If one of
those loses its disk within that round trip, the queue has no majority, **even when the voter that was down
returns intact**. No confirmed message is lost, since the other of the two has them all, but an operator must
recover the queue. Seed 1810 showed that the window reached 1.5 s into the past, which is fixed. Seed 5240
hit the round trip that remains. Promoting first would only move it: a dead voter and a dead target would then
stop the queue. Joint consensus would close it. So might reviving the survivor unasked, once the metadata
knows that the other disk is gone. Neither has been tried. The limit does not cover a restart that exposes an earlier
flipped bit, so a rare seed can still fail in this way ([test-changes.md](test-changes.md)).

## 666,750 more seeds

They ran on 64 cores, in chunks of 250, with fixes between the batches.

| seeds from | run | failed | what they were |
|---|---|---|---|
| 400,000 | 151,750 | 6 | two voters (2), a queue founded with one copy, a misleading error (3) |
| 600,000 | 73,750 | 2 | two voters, a promotion forgotten in a restart |
| 800,000 | 68,000 | 2 | a panic on a damaged log, **two leaders of the metadata** |
| 1,000,000 | 122,000 | 3 | two voters (3) |
| 1,200,000, at c5a6b2a | 251,250 | 6 | two voters (6) |

The worst bug printed no failure. One machine had finished 9 chunks where the others had about 40, because a leader and a follower
were trading the same rejected entry for ever. **Give a batch a time limit** (`-timeout`), and count what finished.

**"Two voters" was about one seed in 40,000,** until [reserves](reserves.md): 1219459, 1237540, 1262639, 1329690, 1367761 and 1435511. Each ended with
two voters, one of whose disks is gone. In the last two the promotion had committed, but only the lost disk knew. We guessed that the first
six such seeds came from an answer given before the learner joined, and closed that case; its scene fails without the rule. The rate did not
fall (6 in 415,500 before, 6 in 251,250 after), so most of the window is the step itself. No limit in `damage.go` was widened to hide them.

## Where the simulator was wrong

- It asked for followers to be level with their leader while its own status queries and `basic.get`s still wrote entries.
- It took a leader to be the first to apply an entry. A leader whose sync is slow comes after its followers.
- It remembered only the last damaged disk, and so destroyed two of a new queue's three (seed 3453).

## Not simulated

More than 15 nodes or a dozen busy queues; exclusive and auto-delete queues, TTLs and limits; an operator's
recovery from a minority; clocks that run at different rates; and the time that code takes.


## 4 million more

Half were ambushes ([reserves](reserves.md)). They ran on 32 to 128 cores, and each batch began on new seeds after the fixes for the last.

| commit | seeds from | run | failed | what they were ([bugs.md](bugs.md)) |
|---|---|---|---|---|
| 9f6201b | 4,000,000 | 1,142,000 | 5 | a queue founded on a down node (4); the simulator broke its own limit (1) |
| d7b3052 | 6,000,000 | 845,500 | 2 | a queue founded on nodes that had not answered |
| f4c2db9 | 8,000,000 | 673,000 | 1 | a promotion by a leader that had been paused |
| d4f74d1 | 10,000,000 | 596,500 | 1 | **an old disk outvoted committed entries** |
| b95e436 | 12,700,000 | 151,500 | 0 | |
| 611f199, eb85935 | 14,200,000 | 145,000 | 0 | |
| 9fb2dea | 16,000,000 | 400,000 | 0 | |

Even the last batch could miss a bug as rare as the two that were found last, which came once in about 600,000. We had been running the large batch *after* freezing the product,
and each find cost us the hour-long soak. Run it first.

## Bad sectors smaller than a block

`TestOneSoundCopyOfEachMessageIsEnough` plays 30 seeds. An independent check played 1,500, and 11 did not come to rest, because some message was damaged on all three copies. At c0b141e 4 did not.
The scene makes a few bytes unreadable, but a start reads in blocks of 4 KiB, as real disks fail. So it can lose a neighbouring message that the scene meant to spare.
With a start that reads around bad sectors byte by byte, as a trial, all 1,500 passed.

That was only half of the cause. In each seed that we traced, a power cut had also torn the catalog, which would have named the neighbour, 3 to 5 s after it was written.
That is [mended](bugs/catalog-synced-late.md), and the test is unchanged. At `58260c3` it passed seeds 0 to 2,999.
