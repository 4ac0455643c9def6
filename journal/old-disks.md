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

## A blackout in mid-move

**Problem.** An independent reading of b95e436 played four cases in `multiraft`'s test cluster. Two stopped a queue for 30 s although every
node returned (69 of 3,000 blackouts, each within 3 ms of a step of a move). Two let an old disk lose committed entries.

| case | effect |
|---|---|
| The *demoted* voter has the longest log. The others hold out for it, and it cannot stand. | 30 s (64 runs) |
| The removed copy is erased, and no other disk has stored that its removal was committed. | 30 s (5 runs) |
| From two voters to three, the leader commits with the new voter before that one knows that it is one. It answers as a learner, and its log does not count. | loss |
| The voter that left comes back with another disk, and the learner, which is not waited for, starts a second late. | loss |

The first and third pull in opposite directions, and we had patched each way once. A voter cannot tell a tail that was
committed from one that was not, so no rule about *whose log counts* settles both.

| option | stalls | losses |
|---|---|---|
| count only the logs of those that can stand | none | the third case, and its mirror image with a demoted voter |
| count every log that may have been relied on | 30 s, **and then the loss all the same**: the wait ends, and the owner still cannot stand | |
| propose nothing while a change is in flight | none, but every move would hold its queue's confirms for three more round trips | none |
| **count those logs, and let a voter borrow the longest** | none | none |

The first three were argued, not built. A loan (`multiraft/lend.go`) is a leader's message that comes late and by way of another
member. It may only lengthen a log. We first meant to let it replace a shorter, older tail too, as pull-based protocols do. That is wrong here: a
leader that the voter has not heard from since its restart may still hold its acknowledgement of that tail, and would tell it to commit what took its place.

The other two cases needed smaller things. A witness now also tells what the members would be if all of its log committed, which explains
an erasure, and names a learner that may be a voter. And learners are waited for when a voter's disk has been replaced.

**Numbers.** `go test ./internal/raft/multiraft -run ABlackoutInMidMove -blackouts 30000` stops every node in mid-move, and in three runs of four
gives one of them the disk of a moment before. Before the change, 31 runs lost committed entries and 1,260 had no leader after 5 s. After it, none did either.

**A learner need not wait for the dead.** The black-box check had seen a drain stand still for 30 s after a restart: each new learner on a
restarted node waited for the very voter that it was to replace. It might be a forgotten voter, so it must ask. But a promotion would be in a
majority's logs, and now that witnesses tell what their logs hold, a majority is proof enough. Our first version wanted a majority that knew of no change
*at all*. On real processes that took the stuck queues from 277 to none when the dead node was the one drained, but only from about 90 to between 8 and 41 when another was:
a second learner joins at once. Now it follows the changes, and needs a majority of the latest configuration and of any that is still uncommitted.
A voter cannot do the same even in a group of five, since a candidate that is silent may still hold its forgotten vote.

**An independent review** provoked about 22,000 loans amid partitions, changes and elections, and no applied logs differed (`TestAnyLoanIsSafe`). In 19,200 blackouts
of its own, those from which every node returned went from 116 stalls and 7 losses to none. It also found that 28 of 37 mutations survived our tests, five of
them unsafe, which its tests now catch; and that we waited for a dead learner that could have decided nothing alone, which is fixed.

**What is left.** A loan can bring back an uncommitted demotion that only the learner held. If that leaves two voters and no reserves, as on the way to one copy,
and one of the two is gone for good, the queue needs `drover recover` (23 of those 19,200). It would have, too, had a voter held the entry.
Safety also cost time: a wiped node, a dead target and one restart now stop a queue for 30 s, and so does a blackout after which a third voter's promotion is
in a log and its node stays away (42 of 2,400 runs with one dead node; 158 others got faster). An old disk *together with* a dead or wiped node still loses entries in about one such run of 40,
as the guarantees then said it could. Telling a prospect reads the log's tail on the loop: after a blackout, 3.6 reads a copy where there were 0.9.

A voter whose log has parted from the lender's, or lies before the lender's checkpoint, cannot borrow. If no voter can,
they hold out for 30 s and then go on without that log.
