# Backlogs leave the log

This overturns "Survivors go to the head" in [shared-log](shared-log.md) for all but a few stragglers, and the way that
[one-loop](one-loop.md) has snapshots pulled.

## The problem

A backlog stayed in the shared log, with a record in memory for each message and each entry. An independent check of `97d89e8` found what that costs:
59 bytes a message on every copy, 20 s to restart with 4 to 8 GB, a state that no longer fits one frame at about 100 million messages, and
moved bodies that share the sync which confirms wait for.

## What is stored: three options

Only the last was built. The first two were set aside by reasoning.

| | why not |
|---|---|
| **Log entries, by index,** as Ra's segments do. Raft would know nothing of messages | An entry does not say which of its publishes applied: some were repeats, some were refused, and a TTL depended on the settings of the day. So the details need a home anyway, and each file needs an index |
| **Messages, by number,** with each copy cutting its own files | Copies disagree on boundaries, so a transfer or a repair has to parse, merge and renumber. Slow queues make a file for each flush, or need compaction |
| **Bytes, by an address that the state machine assigns** | Chosen |

With replicated addresses, the store knows nothing of messages, and needs no index. Transfer, resumption, repair, the scrub and freeing all become arithmetic on
sets of ranges. A line has addresses of its own and is consumed in order, so its middle is always exactly one range: 150 million messages take the state that 2,000 do.
Priorities can be further lines. Delayed messages do not leave in the order in which they came, so they will need a line for each span of time.

The price: a page starts a block, which wastes 2 KiB on average, or 1.6% of the smallest page. And "immutable" holds for blocks, not for files, since a slow queue appends to its last file.

## Applying an entry may not wait for the disk

The leader reads a page's head and proposes it, at about 3 bytes a message. Followers never read. The awkward case is `basic.get`, which must not say "empty" while the head is.
A leader cannot hold gets back until it is sure, since expiry in the same entry can empty the head. So the state machine answers "loading", and the session asks again.

Spilling could have been a rule of the state machine, with no entry. It is an op, so that the thresholds are the leader's alone: they can change between versions, and the simulator can make them tiny.

## No checkpoint waits for a cold write

The first design had a checkpoint wait until the spills before it were durable. That deadlocks on a full disk: the spill needs room, room comes from a checkpoint, and the checkpoint waits for the spill.
Now a checkpoint describes the unwritten pages, and keeps their entries. It made the rest simpler too. Freezing a state stays synchronous, and an offer needs no special case.

## Room

With files of 16 MiB, unlinking alone wastes up to that much for each queue: 12 GB on a node with 750. Sizing files by the queue bounds the waste only against its peak. So holes are punched too.

## Wrong guesses

- **"A damaged entry is the log's business."** Not if an unwritten page needs it, and the other copies have long let it go. A test on a nearly full disk found that. Such a page is now asked for by address.
- **"Pages may as well be 1 MiB."** The same test had no room for one. A spill now takes about a sixteenth of the queue.
- **"Files that the log does not know can simply be kept."** They would have blocked a drain for ever, and a power cut just after a snapshot made some. They are now set aside, and nothing is written before the log names its replica.
- **"Any member has the same bytes."** Not across `proceed-without`, which forks a history under the same replica IDs. Pulls, answers and what is staged carry the era.
- **"The pace of moves will do for bytes."** It took 4 s to grow to 500 MB/s: 322 MB moved in 5.4 s, where a raw copy took 0.2 s. Bytes now have a rate of their own.
- **"A transfer that lacks only entries needs no newer offer."** It waited for ever when no copy could read one of them. A stalled transfer now asks too.
- **"The peak since the last checkpoint starts at zero."** After a restart, one step of replay could free everything unnoticed, and the files stayed. It starts at the restored size.

## Our files, or Pebble

The store needs four things of its medium: write, read, free and list. Commit `58059cc` puts those behind an interface, and serves them from Pebble v2.1.7 under
`-tags pebble`. The next commit, `f0ff1f4`, removes it. Pebble had a key for each block, no compression, ingestion for every write, and `Excise` for freeing. Only that tuning was measured.
A first version used batches for small writes, and failed the lab's search of a drained disk: the bodies were still in Pebble's recycled log files.

The two ran in turn on the same virtual machines, unless a row says otherwise. [figures-backlogs.md](figures-backlogs.md) has the conditions. Cells list every run that finished.

| | our files | Pebble |
|---|---|---|
| rack with 6 GB: done, s | 11.4, 16.6, 18.8 | 17.6, 16.9, 14.6 |
| its worst 5 s of p99, ms | **66, 55, 42** | 117, 117, 104 |
| its memory while moving, all nodes, GiB | **4.7, 4.6, 4.6** | 5.3, 5.4, 5.4 |
| one queue of 3 GB on one machine: done, s | **17.6, 16.0, 16.7** | 21.0, 22.8, 27.1 |
| 2.6 GB between separate machines, s (other machines for each) | **14.4** | 21.6 |
| restart with 20 GB, s (other machines for each) | 1.76, 1.71 | 2.11 |
| restart of three nodes with 6 GB each, s | 2.08, 2.24 | 2.25, 2.47 |
| disk for 202 MB live, 30 s after consuming, MB | **362, 362, 364, 349** | 1,032, 1,032, 1,026 |
| other queues' p99 while 2 GB is consumed, ms | 26, 28, 13, 25 | **19, 20, 18, 17** |

Ours stays. It gives the room back, which Pebble had not done after 30 s, and it hurts the tail of a drain half as much. It names damage to the block, where one bad block of a table can stop a compaction.
And the simulator can cut the power in the middle of it. The memory for 150 million messages is the queue's doing, and was not measured with Pebble.

We had expected to win on consuming too, and lost. Freeing promptly is probably what costs there, since the log's syncs are what slowed down. Pacing the unlinking is the thing to try.

## Still weak

- A rack's time is no longer its bytes but its thousands of small moves, and the two share one signal of latency. See [the figures](figures-backlogs.md).
- The rate is the receiver's, and follows the commits that it leads. A receiver that leads nothing sees no harm that it does.
- Unsettled and returned messages keep their details in memory, and their bodies in the log if they were never spilled.
- A backlog that expires at once is dropped page by page, although its range could be dropped whole.
