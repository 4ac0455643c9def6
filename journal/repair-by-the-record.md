# Repairing a log by the record

This overturns the right-hand column of [crash-recovery](crash-recovery.md), where any damage condemned the whole disk, and its witness batch.

## The problem

Machines are retired because their disks are failing, and that was where Drover was weakest. An independent check of `97d89e8` found:

- A read error on a leader stopped its queue, with no log line, and hung the drain. Only a bad checksum was handled.
- One flipped bit on each of two nodes counted as two lost disks, even in messages acked long ago. With a lagging third copy, the only way on lost 600
  of 1,200 messages. The files that were set aside held all 1,200, and Drover then deleted them.
- One flipped bit on a node that was 60% full made a crash loop, since the refill needed the room of the files set aside.

All three come from one decision: the unit of damage was the disk. Alagappan et al. (*Protocol-Aware Recovery for Consensus-Based Storage*, FAST 2018) show
what is needed instead. A node must know *which* entries it cannot read, even when the damage has taken their headers.

## Where to keep identities

| | a bad 4 KiB sector | a missing file | cost to a confirm |
|---|---|---|---|
| a checksum of its own for each record's header | takes the headers too | lost | none |
| each batch repeats the identities of the one before | takes both: a batch under light load is 150 bytes | lost | none |
| a region of the same file, written under the same sync (the paper's) | survives | lost | a second write and a second dirty page in every sync |
| **a second file, written afterwards** | survives | survives | none, but the newest batches are not in it yet |

The last won on reasoning; only it and the first were built. The second file is the *catalog*. I first meant it to hold identities alone, and to send a copy with a
damaged checkpoint or hard state through a rejoin. But a majority of copies with such damage would then wait for an operator. Those records are small, so the catalog
repeats everything except entries' data. That one rule replaced four special cases, and covers the node's own identity.

It also replaced the witness batch: a batch is catalogued only after it is synced, so one that is listed was not torn.

The first option is kept as well, for the catalog's delay. A test that confirms 1,200 messages, kills the nodes and flips a bit takes about as long as that delay.

## What the catalog costs

The first version wrote the catalog every 10 ms and synced it every second. I had guessed that work off the commit's path would be free. It was not. Three runs of each,
alternately, on one 32-core machine, with `drover-lab run scenarios/NAME.yaml --set steady=10s`:

| | before (`1e9c0c9`) | every 10 ms (`5755660`) |
|---|---|---|
| `saturate-1-queue`, thousands a second | 212, 288, 270 | 280, 280, 278 |
| `saturate-1000-queues` | 167, 185, 176 | 182, 179, 176 |
| `steady`, confirm p50, ms | 5.5, 5.5, 5.9 | 5.7, 6.3, 6.6 |
| `steady`, p99 | 9.5, 9.5, 10.1 | 9.7, 11.5, 12.4 |

In `steady`, 48 nodes share one disk. Each then woke a thread 100 times a second more, and forced a commit of the file system's journal once a second. Now the delay
grows to 250 ms while the log stays busy, and the sync comes every 10 s.

After that change, six more pairs: one commit without catalogs, identity checksums, scrub and idle checkpoints, and with them. In three of the pairs the host was busy,
and the same build varied up to threefold, so they show nothing. The other three, in order:

| | Without | With |
|---|---|---|
| `saturate-1000-queues`, thousands a second | 160, 144, 152 | 152, 154, 147 |
| `steady`, confirm p50, ms | 5.79, 5.92, 6.01 | 6.11, 6.01, 6.33 |
| `steady`, p99 | 14.0, 13.8, 11.3 | 11.6, 12.7, 12.2 |

Throughput is within the noise. The p50 is about 4% worse (1.5% to 5.5%), and three pairs do not prove that it is under 5%.

## A hole is not an old disk

An old disk has all that it wrote before some position. So it need not wait for a peer that it had suspended before that position: it has forgotten nothing that it
promised that peer. Holes first went through the same door, and seed 100885 of `TestSickDisks` lost committed entries by it: a hole took entries that two nodes had
committed, the damaged node excused the other, and the third, which lagged, elected it. Now a hole casts a doubt on each copy that excuses nobody (`judgeHoles`).

## Who repairs

In the paper the leader repairs itself first and then its followers. Here any copy asks any member, outside Raft, because with damage on all three there may be no leader.

etcd's library panics if it cannot read an entry that it must apply. So a copy stops at such an entry and starts a new Raft afterwards. The hard case is an entry that no peer has
any more, because it was acked and checkpointed. The obvious answer is to cut the log there and rejoin as an old disk. But the same acked message damaged on two nodes is then a
majority of old disks, which is the finding again. So the copy adopts the peer's *checkpoint* and keeps its own log after it. It forgets no promise, and needs no rejoin.

An acked message is not dead until a checkpoint covers its ack, and a quiet queue used to take none for days. The same acked message damaged on all three nodes then stopped the queue for
good. So an idle queue now writes one, at most eight a second on a node.

## What the tests found

`TestHarmToOneFileCostsOnlyEntriesThatCanBeNamed`, `TestAHoleIsReportedAndRevivesNothing` and `TestFailedWritesLoseNothing` run the log's random model under each harm. They found
what I had reasoned away:

- **A recycled file with one flipped bit in its header replayed its previous life.** Recovery took the salt from the first batch, which was the old segment's. A salt now contains
  its segment's number.
- **A hole revived a replaced entry, in two ways.** I had thought that only a hole *between* an entry and the latest hard state could hide its replacement. But compaction copies
  records forward, so any later hole can. And a body staged for a snapshot outranks an entry whichever came first, so even an earlier hole can. The hard state now records the
  highest index ever staged.
- **Moving to a new file after a failed write lost a synced batch,** if the batch was being rewritten by recovery: the rename came before the write.

The simulator's `TestOneSoundCopyOfEachMessageIsEnough` found a case that I had seen and judged too rare. A copy stops before it hears that its last entry is committed. The other two
have that entry damaged, and checkpoint past it. Nobody can then show that the one sound copy is the right entry, and adopting the checkpoint threw it away. It came up in 5 seeds of 30,
since a damaged copy checkpoints at once. A checkpoint now keeps the last 16 runs of terms.

## Set-aside files

They are never deleted unasked. That collides with promise 5, by which a removed node holds no data. Holding up the drain would make a retirement wait for a human, and treating
`drain` as consent is not being asked. So the drain finishes, and `remove` refuses until the files are deleted or moved. Both promises then hold, except for a node that is removed
while it is down.

## Still weak

- A message with no sound copy blocks its queue. There was no command to skip it until [wrecked-queues](wrecked-queues.md).
- A copy counts as good towards a move while some of its bodies wait for repair.
- A node that restarts more often than a scrub takes never finishes one.
