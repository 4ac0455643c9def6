# Wrecked queues

## The problem

A queue is wrecked when some bytes that it needs are damaged on every copy. The runbook said to stop a node, export the queue from its files, delete the queue, declare it again and
republish. An independent check followed that under traffic. The queue went on confirming between the export and the deletion, so 190 of 268 new messages were lost, and a binding too.
Meanwhile `explain` said "settled", and nothing recorded the deletion.

## The options

| | export, delete and republish, in one command | give up the lost messages in the queue's own log |
|---|---|---|
| publishers | must be held from the export until the last message is back, or new messages overtake old ones | go on |
| bindings, arguments, consumers | must be saved and restored, and consumers are cancelled | are never touched |
| work | reads and writes the whole backlog, and needs room for it twice | reads the heads of pages, and the neighbours of the damage |
| messages | lose their TTLs and attempts, and a republish that is interrupted repeats some unflagged | stay as they are |
| after a kill | a record must say how far it got, and somebody must finish before the queue serves again | nothing is half done |

Only the second was built. The first fails by reasoning, since its file on the operator's machine would for a time be the only copy of confirmed messages.

## How it works

The command surveys the copies, and then takes one step. It repeats that until no copy is damaged. Each step is safe by itself and follows from the survey alone, so nothing records a salvage in progress.

1. **Lost is what no copy can read.** Each copy lists its damaged entries and blocks, and the survey intersects the lists. A copy counts as having whatever it does not know to be damaged.
   A voter that is silent or far behind stops the command until the operator names it.
2. **If messages touch lost bytes,** the command saves what can be read of them, the audit list gets a line, and the leader commits a `GiveUp` op. The request carries a digest of the loss
   that was saved, so nothing else is given up. Messages in memory go at once. Those in the middle of a backlog go when their page is loaded, so the state keeps the lost addresses until then.
3. **If no message touches them,** the leader writes its missing blocks with zeros at those bytes, and ordinary repair takes them to the other copies.

I first meant to leave lost blocks out of the snapshot instead of step 3. That does not cover the likeliest case under traffic: an entry is damaged in the log, the tail is then spilled, and no copy can
write the page. Its other messages are readable only one by one, and no move can finish. Writing zeros covers both cases, and needed no change to the log, the cold files or the transfers.

A page whose head is lost cannot be loaded, and nothing says how many messages it held. The survey reads every other head of the line, and subtracts. So the queue's counts stay exact.

## When every copy has stopped

I had assumed that a replicated command would do for all wrecks. It does not if the lost entry lies after every copy's checkpoint, because then no copy can apply anything.

Leaving that entry out loses confirmed messages in two ways. The session's later commands would never be "next". And later acks name deliveries by number, and those numbers would now mean other messages.
So one copy gets a `Gap` op as a stand-in, under the same index and term, and repair takes it to the others. After a `Gap` the queue takes messages and ignores every op that could drop one, until a new leader's `Rewind`
flags them all and restarts the sessions. A waived copy that returns with the true entry has another checksum of its history, and is set aside as diverged.

## Measured

Three nodes on one machine, one run. A queue held 1 GiB in messages of 1 KiB, and the cluster took 1,000 messages a second. The head of a page in the middle was damaged on every copy, which is the case that reads most.
The preview took 2.0 s and the salvage 4.6 s. It reported 1,005 messages, and exactly 1,005 were missing of the 1,068,877 that had been confirmed when it ended. No publish was nacked, and no client reconnected.

## Still weak

- The unit of loss is the unit of the checksum. One flipped bit on every copy costs a block's messages, a whole entry, or a page if it is in the head.
- A survey reads heads one at a time over the network. At the rate above a terabyte takes half an hour, and a salvage makes two such surveys.
- A message in the middle of a backlog counts as ready until its page is loaded. It is reported twice if its page later loses its head.
- A copy that was waived, and that lacks the `GiveUp`, can fetch the zeros. It cannot be elected, but `drover recover` from that copy alone would deliver them.
- After a `Gap` the queue takes messages that it had refused for its length limit, or for a full disk that only the lost entry told of. If their gateway or their
  source queue sends them again after the `Rewind`, that repeat is not flagged.
- Nothing salvages the metadata.
