# Loading the log off the loop

## The problem

[Two tests](faults-of-the-machine.md#no-file-on-the-loop) showed that the log read entries and checkpoints on the event loop whenever its cache lacked them.
A read that hung froze the cell, with all its queues and clients. The Raft library's storage is synchronous, and it reads in three places:

| to | on an error it |
|---|---|
| apply | panics |
| send | asks for a snapshot |
| look for changes of members before it stands | panics |

## Why a plain drain missed the cache

I guessed that the leader read an idle queue's last entry for its new learner. That was wrong. I had six real nodes note each miss during the drain of `TestNoFileIsTouchedOnAnEventLoop`.
They missed 21 entries. All were to be applied, and all had been in a chunk of the cache that was dropped at the age of one tick.

That is the rule for a chunk that is mostly snapshots and fetched bodies. But ticks are the log's and not the chunk's, so the first can come a millisecond after the write.
The chunk also holds the last entry of each queue that has just moved, and a follower learns that this is committed only half a second to a second later. Such chunks now stay for two ticks.

## The options

| | verdict |
|---|---|
| Pin every entry until it is applied and sent | A slow follower or a restart makes that unbounded, so a way to read is needed anyway. |
| Freeze a replica while it loads | Not built. A leader would stop its queue for each read for a laggard, and a follower would stop acknowledging. Its inputs would need a buffer. |
| Read into the cache, and try again | Not built. A busy log can evict a load before its use, for ever. |
| Pin a load until its replica releases it | Not built. Each way to stop, erase or depose a replica would have to release it. |
| **A load is in memory only while its callback runs** | Chosen. The replica uses it there and then. Nothing can evict it, nothing can leak, and the bound on running loads bounds the memory. |

`rawnode/storage.go` gives each of the library's readers the answer that makes it do nothing: no entries to apply, "compacted" to send, and a change of members to stand.
We never give the library a snapshot, so its asking for one is harmless. After a load the replica takes a `Ready` again, and a leader steps an answer to a heartbeat for each follower that waits at that entry.

Loads go through the same timer as the reads of cold files, so one that hangs reaches [the verdict](one-verdict-on-health.md).

## What needs no load

- **Pending changes of members** are noted when they are written. One that has been replaced since is recognised by its term, so truncation needs no hook.
- **A restart** reads the checkpoints and the committed entries before the loop runs: all of the metadata's, and the queues' up to twice the cache's size, shortest logs first. So the rest of the node still finds the metadata replayed after its first turn.
- **A spared leaver** whose entries have left the cache catches up as after a lost append.
- **A known hole** is not read again. My first version did that, and a damaged copy was then repaired before it had stopped. Two laggards at two holes could also have kept each other's loads going.

## What rested on reads being instant

- **A leader had applied whatever a follower had.** It told of a commit once it had synced, and applied it in the same turn. With a load in between, followers ran ahead, and the leader answered a get with "empty" from its older state.
  I had not seen that. Seed 28 of the storm with cells did. A leader now tells only of what Raft has handed it to apply, which is also synced.
- **A hung leader was replaced,** because its whole node froze. Now it would hold its queue for as long as the read hangs, since a handover needs those entries too. So it steps down after 2 s in which it has applied nothing, if the others are a majority without it.
- **An heir had applied its promotion** when it was told to stand. If it is still loading, it now stands afterwards, unless the leader has given up by then. To drop the word would close the queue for 400 ms.
- **A copy that has not applied all that is committed calls its disk old** to those that rejoin. While it loads it now puts off its answer.

## Counts

These are means of ten seeds in the simulator, with three nodes, a 32 MiB cache, 125 queues of which 6 are busy, and about 0.5 ms for each trip to the disk. Each cell has the count before, and then after.

| | simulated ms | Raft's messages | syncs | allocations | loads |
|---|---|---|---|---|---|
| steady traffic | 10,000 | 11,724, the same | 8,570, the same | 1,498,158; 1,498,178 | 0 |
| a drain | 345, the same | 1,838, the same | 457, the same | 183,721; 183,899 | 0 |
| a restart after 200 ms, until all copies have caught up | 104; 103 | 1,086; 1,090 | 71; 73 | 82,900; 83,244 | 8 |
| a return after 15 s | 182; 182 | 1,969; 1,858 | 208; 174 | 128,558; 112,324 | 20 |
| a drain after both of those | 350; 361 | 1,869; 1,973 | 406; 452 | 179,622; 197,781 | 0 |

Once a load has happened the two runs take different courses, so the last three rows also differ by chance. The last is worse, though it has no load, and I did not find out why. The same drain from the same state is the second row.

A first measurement had a return take 148 ms instead of 103. In four seeds of ten the node had been given its leaders back just before it was killed again, which costs a round. With 4 s more between the kills, both versions did that.

With a cache of 16 KiB, which misses all the time, steady traffic took 5% more messages and 6% more syncs and allocations. A restart took as long, with 14% more allocations.

I did not time real nodes, a dense node's restart, or a follower that is hundreds of megabytes behind. A leader reads for each follower 1 MiB at a time, as before, but now with a trip to the loop in between.

## What is left

- A follower whose load hung still counted as caught up, and 64 such loads held up a node's others. [Both are mended.](what-the-system-knows.md#loads-that-hang)
- The cache keeps the entry that a leader is about to apply only while it has room. Past that, a confirm waits for a load, where the whole loop used to wait for the read.
