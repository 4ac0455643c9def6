# Rebooting beside a dead node

## The problem

An independent check found three cases in which queues with a running majority waited for an operator. RabbitMQ serves in each, and risks old disks.

1. Of three nodes, one dies, and ten seconds later another reboots in order.
2. Of five nodes, one dies, and ten seconds later the others lose power and return.
3. Two nodes lose power at once, and one returns.

A review proposed to remove a dead voter through its group's own log, even with no replacement, and to delete suspensions, testaments and receipts.

## What no design can do

A queue is on A, B and C, and A is dead. A design can ride out only one of these two:

- **X.** B and C lose power, and return without A.
- **Y.** C dies, and A returns without C.

Suppose that it rides out both. Take a snapshot of every running machine at the moment when C dies. A returns, and A and B confirm a message, by Y.
Now stop A, restore the snapshots, and start C. Every disk is as it would be after X, so B and C serve without the message. Only one of the queue's copies has failed.
No further witness helps, since it is restored too. On three nodes the same holds if only B loses power in X: C is then cut off in Y, and does not die.

So every gain after a blackout is paid for with Y. Removing A chooses X. Suspending A chooses Y, and gets X only with a receipt in a place that is never restored.

The third case cannot be ridden out at all. If A and B lose power together, they may have confirmed a message in their last instant that C never saw, and B's disk may be from just before it.
Nothing can have been prepared, since nobody was down.

## The count

`test/model/outages` plays every sequence of up to three events, of twelve kinds, on every choice of nodes (of nine nodes, on six that stand for all). It counts a sequence if plain Raft serves
after it for some choice. A design rides it out if the metadata and every queue then serve, for all of those choices. The real package `rejoin` decides whether a copy has heard enough.
The model is coarse: moves take no time, and it has no receipts. The command is `go test ./test/model -all -v -run NoDesign`.

Each cell has the sequences that are ridden out, and in brackets how many of the first row's are lost.

| nodes, and the gap between events | 3, 10 s | 3, 2 min | 5, 10 s | 5, 2 min | 9, 10 s | 9, 2 min |
|---|---|---|---|---|---|---|
| a. Suspensions and testaments, as released | 330 | 330 | 666 | 857 | 663 | 828 |
| **b. Those, and a witness of an orderly stop** | 366 (0) | 375 (0) | 666 (0) | 861 (0) | 663 (0) | 828 (0) |
| c. Removal after 60 s, and no suspensions: the proposal | 330 (0) | 485 (10) | 556 (110) | 846 (44) | 561 (102) | 845 (0) |
| d. Removal after 3 s, and no suspensions | 485 (10) | 485 (10) | 741 (27) | 846 (44) | 741 (24) | 845 (0) |
| e. As a, and only the metadata removes, after 3 s | 425 (10) | 425 (10) | 664 (2) | 813 (44) | 663 (0) | 828 (0) |
| f. As b, and removal after 60 s | 366 (0) | 485 (10) | 666 (0) | 846 (44) | 663 (0) | 845 (0) |
| plain Raft, which loses messages to old disks | 523 | 523 | 798 | 935 | 792 | 876 |

The sums are 3,674 for a, 3,759 for b, 3,623 for c, 4,143 for d, 3,818 for e and 3,871 for f.

## The choice

- **The proposal, c, is worse than what it would replace.** We had guessed that suspensions buy little. They buy about 100 sequences in the first minute, among them a lost zone followed by a power cut.
- **d rides out the most, and is the only one that ends case 2.** It is rejected for its cost. Every reboot that lasts over 3 s would remove each of the node's copies, up to 62,500, and then fill each anew.
- **e and f have higher sums than b.** They are rejected because of which sequences they lose, and that is a judgement, since the count gives all the same weight. They lose Y: kill one process, later kill another, and start the first.
  A majority of the original copies then runs and has every confirmed message, and only Drover's own change keeps it from serving. We read promise 3 as forbidding that.
  The remedy would also be `drover recover`, where today's waits need only `proceed-without`.
- **b is chosen.** It is the only one that loses nothing, and it costs one small write for each stop, however many copies the node has. It adds a mechanism and removes none, which we had hoped to avoid.

Two more were only reasoned through. A suspension that cannot be lifted without the third copy's consent would ride out what d does with no change of members, and would lose Y in the same way.
Trusting suspensions after a blackout would give both X and Y, and [has lost messages before](bugs/restored-machine-keeps-its-receipt.md).

So cases 2 and 3 stay, and so does [the wait for a dead learner](bugs/blackout-waits-for-a-dead-learner.md). The warning now says what `proceed-without` would risk.

## The witness

[The manual](../docs/internals/rejoin.md#witnesses) has the rule. An orderly stop escapes the choice between X and Y because B gives up Y only as it stops.
What it gives up takes five events: A is dead, B stops in order, C goes away, A returns, and B's process starts with no reboot. That served before, and now waits for C.
B names no witness in the first minute after an orderly stop of A, or a cluster that is stopped node by node would need its last node in order to start.

| how the witness knows that no later run has taken part | verdict |
|---|---|
| Its Raft term has not moved, and a run from the stopped disk must first raise it. | Unsafe, by reasoning. A run from an even older disk rejoins without a fence, and leaves the term alone. |
| It shows the marks that it has of the disk, as it does anyway. | Rejected by reading. It keeps only two, and a run in between can be overwritten before it is shown. |
| **It notes in memory which runs have asked it.** | Chosen. Nothing is stored, so a witness that has restarted attests nothing. |

Two holes in the first version were found by reading, and not by a test. Closing the log did not update the mark, so a snapshot from just before the stop was sound and named no witness.
And a witness could attest a disk that was known to be damaged.

## How we know

The model has a counter-example for each of the three rules, and its scenes and random walks call the real decision. `make planted` plants five bugs in it.
Four of those show only in the model: in the simulator's scene of a cold backup, the witness's marks expose the disk first. One rule has no test: a mark counts only once the witness has checked it.
The first scenes were far too large. One with a free move and an election passed 20 GB without ending, so the move is now its prologue, and the random walks have the rest.
The simulator has a storm, `TestWitnesses`, and plays every cell of the manual's table. Its machines keep receipts, which the default flags do not, so that test clears them.

## Two related reports

**`--repair-after` started again with each leader of the metadata.** That was real: a change of leader 40 s after a death put repair off until about 100 s. Each voter now notes when it applied the entry that marked the node down.
A new leader still gives the node 15 s, since it may have returned while there was no leader. A voter that has restarted or has only just got its seat still counts from the beginning.

**A lone founder that reboots with one newcomer in its `--join` waits.** That is real too, and stays. The same two disks would be seen if the founder's had been restored, and the other's volume were unmounted.
`proceed-without` ends the wait, and so does a second newcomer. The refusal that sends operators there now says to start two.
A newcomer that has kept running since that refusal [now ends it too](bugs/founder-waits-for-the-newcomer-it-refused.md).
