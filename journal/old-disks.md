# Telling an old disk from a crash

**Problem.** Raft assumes that a synced write stays written. A node restored from a
backup or a volume snapshot has forgotten votes and entries that others count on,
and from inside it looks like any restart.

| option | catches | misses |
|---|---|---|
| a boot counter kept by the metadata | a copy from an earlier run | a copy taken during the last run |
| the log position, as the highest number that peers have seen | that too | an old disk that writes past the number before the right peer looks |
| **(run, position) marks, checked against the disk's own history** | both | see below |

Each run of a disk has an ID, half counter and half random. The disk records where
each run ended. Every frame carries the sender's run and synced position, and the
highest mark that it holds of the receiver. A node shown a mark that is not in its
history sets its files aside and rejoins as a new node. A witness keeps an old mark
until its owner has seen it.

It costs no messages and about 25 bytes a frame. The design had the metadata log
record positions too; instead every node exchanges heartbeats with every metadata
voter, which makes the voters ordinary witnesses and keeps the log quiet.

**What we got wrong.** We thought that marks were enough. An independent check
lost 20 confirmed messages: it killed the whole cluster milliseconds after they were
confirmed, and restored one disk. Marks are stored once a second, so the one witness
had forgotten too, vouched, and was outvoted. Storing the mark before each confirm
would cost a second sync. But the witness's *log* is never late. So a restarted copy
now also asks the other voters where their logs end, and votes as if its own went as
far (`multiraft/standing.go`). Marks find an old disk; this makes an unnoticed one
harmless.

That had a hole. A copy counted its witnesses before it replayed its log, and the metadata's first checkpoint names only
its founder. So that node asked nobody, and on an old disk it helped a deposed leader to commit (seed 819167).
Now nothing is cleared until the log has been replayed.

**The trade-off that cannot be avoided.** If the only witness is silent, a restarted
copy can wait for ever, or take a risk. Waiting for ever would mean that one dead
node plus one restart stops a queue for good. We wait 30 seconds, then go on with a
warning, provided that a majority of the metadata voters has vouched.
A witness whose node has come back with another disk is not waited for at all.
`docs/guarantees.md` says exactly what that leaves undetected.

**Corruption takes the same path.** The design allowed a single replica to be lost.
In a shared log a damaged record does not say reliably whose it was, and two
recovery paths would mean one that is rarely run. So any damage sets the whole
directory aside. The price: two nodes with one bad sector each, at the same time,
stall every queue that they share, until an operator recovers them.

## What an independent reading left open

It read b95e436, which asks learners too, and played each case in `multiraft`'s test cluster. All four are older than that commit.

**A blackout in mid-move can stop a queue for 30 s, although every node returns.** Of 3,000 blackouts, each within 3 ms of a step of
a move and with entries in flight, 69 did so. None lost an entry.

- In 64 the *demoted* voter had the longest log. A witness is taken from the checkpoint as a voter, and stays one when the log after it
  demotes it. So the others hold out for a log whose owner cannot stand. With a checkpoint after the demotion they do not.
- In 5 the removed copy had been erased, and no other disk had stored that its removal was committed. Its "gone" stays unexplained.

If the new copy also stays away, the two waits add up to about 60 s.

**An old disk can still lose committed entries that only it and a new voter held.** Both cases need a blackout before any mark is saved,
and fall under "joined the group in a change that no answering voter knows of" in [the guarantees](../docs/guarantees.md).

- The learner is asked but not waited for. If the voter that left has also come back with another disk, nothing holds the old disk
  back, and a learner that starts a second late is too late.
- From two voters to three without reserves, the leader can commit with the new voter before that one has stored that it is a voter. It
  then answers as a learner, and its log does not count.
