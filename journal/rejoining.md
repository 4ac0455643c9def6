# Rejoining: evidence instead of a timer

## The problem

An outside check restored one of three disks from a snapshot, left the intact copy switched off for 38 s, and lost 1,000 of 1,120 confirmed
messages. [Our design](old-disks.md) had a restarted copy wait 30 s for a silent voter and then go on. We had called that "the trade-off that
cannot be avoided", written it down as a limit, and built the simulator to stay inside it. It was an automatic `recover --accept-loss`.
The same wait also stopped healthy queues for 30 s whenever one node was dead and another restarted.

The hard fact is small. In {A, B, C}, a restarted B cannot tell "A is dead" from "A holds what I forgot". Either something else shows that
B forgot nothing, or B waits.

## The designs, and the outage that each costs

A is down and stays down. "Until A" means until A returns or an operator gives it up. The first column was measured on real processes, and the
last in the simulator; the three between are argued, by leaving rules out, and were not built.

| event | 30 s timer | always wait | + mark in memory | + registered runs | + suspensions, three sound of five: **chosen** |
|---|---|---|---|---|---|
| B is killed | 30 s | until A | none | none | none |
| B is stopped, and its machine reboots | 30 s | until A | until A | none for queues; until A for metadata | none |
| B loses power, 2 s or more after A died | 30 s | until A | until A | until A | none |
| all are killed, and start without A | 30 s | until A | none | none | none |
| all are stopped and rebooted, and start without A | 30 s | until A | until A | until A if it is a metadata voter | until A if it is a metadata voter |
| all lose power, and start without A | 30 s | until A | until A | until A | until A |
| B's disk is old, and only A has the rest | **loss** | until A | until A | until A | until A |

"None" means under 3 s from the last start until every queue confirms (`TestOneNodeIsDeadAndAnotherRestarts`, `TestTheWholeClusterRestarts`).
With three metadata voters the last two columns do not help the metadata, and so not the cluster: the model has the counter-examples.

### A clean stop: peers hold the last position, or the metadata holds the last run

The first sketch had a stopping node give its final position to its peers, since a note on its own disk comes back with a snapshot. We argued it
and did not build it. The position must be dropped by a quorum before the node acknowledges anything again, which is a new way to be stuck. And when
a whole cluster is stopped in turn, the last nodes have nobody to give it to.

The note on the disk is enough after all, if the metadata says that no later run has *started*. A snapshot from the middle of a run lacks the
note, and one from after the stop is exposed by the next run's registration. Nothing is needed from anybody at the stop. Kafka's clean-shutdown
file with its broker epoch is the same idea. It costs two metadata entries at each start.

### An old disk: a new node, or the same one

We used to set an exposed disk aside and rejoin empty. That turned one stale copy into one lost copy, doubled the space needed, and was a second
path beside the one for disks that nobody had exposed. Now every restart takes one path, and proof only changes *doubted* to *lost*. Damage to
a single replica uses it too.

It had a price that we had not seen. An old disk can have forgotten a whole replica. Its leader took that for erased, and put a successor on the
same node; the next leader made the old one again; and the successor could never be created. Now a forgotten replica is made again under its own
ID, in doubt. And a peer that returned late could expose a loss that had long been made good, which stopped a working cluster. Such proof now
only hardens the doubts that remain.

### The longest log is a learner's: a loan, or a caretaker

A voter used to borrow the end of that log. A loan could only lengthen a log, and when it could not apply, the timer ended the wait. Without the
timer that is a dead end. Loans that also truncate, and carry snapshots, would have been a second replication protocol. Instead the learner stands
for election, needing a majority besides itself, and steps down once its first entry commits. Ordinary Raft does the rest.

### Four of five is not enough by itself

Four of five voters hold every committed entry, even with one old disk. But the fifth may be alive, and hold an acknowledgement or a vote that
the old disk has forgotten. With one more from a member that has already answered, it has a quorum. Michael et al. found this hole in
Viewstamped Replication's recovery. So a replica that goes on without somebody first has the others enter a higher term. That costs one election.

It still supposes that at most one disk has gone back *unnoticed*, and we gave that up in three steps.

1. The simulator put two of five back, with the leader away, and lost an entry of the metadata. We called those three "a majority that has failed", and kept
   the simulator away from the case, because the rule lets a rebooted cluster start with a voter missing.
2. An independent check called that a shield, and lost 20 of 20 confirmed messages of a queue with five copies. We kept the rule for the metadata alone,
   and wrote that only "recent changes to the metadata" could be lost.
3. Twenty minutes later the same check lost messages of an ordinary queue with *one* old copy, by restoring a rack that held two voters. The metadata had forgotten
   the rack's later run, so the rack's orderly stop passed for evidence. Whatever rests on the metadata inherits its exceptions.

So the rule is gone. After a reboot of every machine, all five voters must return, or an operator must give one up. A restart of every process still needs only three.

We see one way to have both, and have not built it. Let a run that follows an orderly stop do nothing until four of the five have noted it. Any four would then
expose an outdated stop. Its price is that a stopped voter cannot start while two others are down.

## What we got wrong on the way

- **"One fork is enough."** A leader named only where its log had left the era before its own, and a copy from an earlier era than that stopped, to be safe.
  One `proceed-without` can begin two eras in quick succession. Then a healthy majority stopped, in 3 of 11,200 blackouts. Now the leader names every fork.
- **"A caretaker steps down, and then the voters elect."** The voter that had asked for it needed a snapshot, did not get it in time, and asked again before any
  other stood: 2,900 terms without a leader, in 2 of 46,720 seeds. A former caretaker now leaves the voters a few turns.
- **"The leader has whatever was committed."** etcd's library commits on two followers while the leader's own write is unsynced. We saw that for
  suspensions, and added a flag. The model showed that it loses entries with no suspension at all, and the flag gave way to a rule for every commit.
- **"A replaced disk need not be waited for."** Not if it was wiped *after it left the group*. Then the old disk is the only failure, and the
  member that has everything may be one that no answering disk has heard of. An existing test caught half of this. The replica now asks every
  node that the metadata names.
- **"A member may answer whenever it likes."** To enter a higher term is a promise, and a run that is not yet registered may make none.

[The model's entry](model.md) has the rest.

## What is left

- B loses power, A dies *while B is down*, and B returns. The queue waited for A, until [testaments](bugs/waits-for-a-node-that-died-later.md) were added.
- Vote requests now wait for the candidate's own sync, which adds one sync to every election and handover.
- After `proceed-without`, every message of the queues concerned is flagged, although usually nothing was lost.
