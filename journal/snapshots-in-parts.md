# Snapshots in parts

## The problem

A state was one buffer, one record of the log and one frame. Two independent checks found what that costs once MQTT's retained messages are in the metadata.

- Encoding copied the state four or five times. With 240 MiB of retained messages, voters of 1 GiB took 1,330 to 2,946 MiB, several at once.
- The bounds of the catalog and of users add up to more than a frame of 512 MiB. Such a cluster could not replace a voter.
- A million queues [take 6 s to reach a new voter](the-end-of-a-drain.md), since encoding, sending, decoding and writing come one after another.

[a-million-queues](a-million-queues.md) had turned parts down, because dictionaries made the state small enough. Retained messages do not shrink that way.

## The options

Only the last was built. The others were judged by reading the code.

| option | for | against |
|---|---|---|
| charge each encoded byte five times | a few lines | It admits a fifth of what the manual promises, and does nothing for a cluster that is full already. The frame stays a bound. |
| parts in cold files, fetched by package `fill` | Resumable, checksummed and paced, and it exists | An address must mean the same bytes on every member, but each member checkpoints at its own index. The leader would have to write the state before it could send it, also when its full disk is the reason for the move. And a cold block is stored once, while a checkpoint is stored twice: one bad sector would cost a single node all its metadata. |
| the mesh's parcels | They cut a large message already | Both ends hold the whole message. |
| **parts as records of the log, and a pull with a window** | Catalogs, evacuation, the scrub and setting aside treat a part like any record. Raft does not change | A second transfer beside `fill`'s, of about 450 lines |

The one transfer serves both senders of a state: a leader's offer, and the checkpoint that `fill` gives to a copy that has stopped.

## Decisions within it

- **A part changes nothing until the last has come.** The receiver then runs the old code for an offer. To Raft, and to the rules for old disks, that is a message that was delayed, so no model had to change.
- **A part is an entry of an unused type, and no new kind of record.** The first plan had a new kind. But v0.7.0 reads the log before it finds its version's pin, and takes an unknown kind for corruption.
  We started v0.7.0 on a disk with 56 MiB of parts. It refused with the usual words, and changed none of the log's 17 files.
- **Parts are named by a random number, and not by their hash.** Hashes would let two checkpoints share unchanged parts. But clients choose the bytes, so it would take a cryptographic hash, and cuts that do not shift.
- **The leader sends from a frozen state, and not from its checkpoint.** That needs no disk. The price is that a frozen state keeps what clients replace meanwhile, for up to a minute after a transfer has stalled.
- **Encoders are cursors, and not coroutines.** A worker of the loop may be locked to its thread, which `iter.Pull` does not allow, and an abandoned coroutine leaks.
- **A queue's state is encoded whole, and then cut.** It is about a sixth of what the queue has in memory, so only the bounds of a frame and a record had to go.
- **A restart reads only 32 MiB of the metadata's log ahead.** It read all, and that log may be 16 times the state. The rest is loaded as for a queue.
- **The simulator's storms have parts of 128 bytes to 8 KiB,** so most of their checkpoints and offers take this path. Its scenes keep the default.
  At first they had parts of 512 bytes too, which shifted their random numbers, and some failed. One showed [a bug](bugs/limit-on-moves-lets-a-window-of-entries-pass.md), and `TestDamageOnEveryCopyLosesNothing` a flaw of its own, which failed 3 of 16 seeds without parts too.
  `TestALearnerIsNotPromotedOnItsLastWords` failed because the leader promoted the learner before it had noticed the voter's death, which the scene takes for granted.

## Numbers

These are single runs on three cores of a busy machine, so only the memory means much. The nodes have a limit of 1 GiB, but 6 GiB in the last row.

| scene | before | after |
|---|---|---|
| 240 MiB are retained, and updated five times | 1,922 to 2,005 MiB; another vhost waits up to 9.8 s | 688 MiB; 0.3 s |
| a voter is drained beside 237 MiB | up to 2,253 MiB | 592 MiB |
| a voter returns after those updates | 2,749 and 2,946 MiB | 756 MiB |
| all nodes are killed, and start again | up to 2,748 MiB | 497 MiB |
| a voter is drained beside 524 MiB | no progress in 100 s | it ends |

`BenchmarkSnapshot250000` encodes in 276 ms in parts and 376 ms whole, and decodes in 983 and 1,253 ms. That difference is the machine's noise. So parts cost no CPU that we can see.

## What is left

- **The move of a million queues was [timed only later](the-metadata-in-a-drain.md).** Its stages now overlap, so it should take about as long as decoding, which was 2 s of the 6. The indexes of names and bindings are still built after the last of their parts.
- **A transfer starts over** if either end restarts or the leader changes. Parts on the receiver's disk would be of no use without the sender's frozen state.
- **A returning voter holds two states** until the new one is whole.
- **The head is still one buffer,** though it is cut into parts. It has the nodes, vhosts, exchanges, policies and the audit list.
- **A recovery of a lost majority** writes all parts in one turn, and so holds one encoded copy.
- **A backup** still gets a queue's state in one message.
- **Until an upgrade is finalized** everything is whole, as v0.7.0 needs it.
- Neither a limit on moves nor the scheduler paces parts, as they did not pace snapshots. The window of 4 MiB and the receiver's syncs do.
