# When only the first to fail returns

## The problem

Two changes let a machine reboot beside dead nodes: [dead voters lose their seats](metadata-seats.md), and [an orderly stop names a witness](rebooting-beside-a-dead-node.md).
An independent check found that [each made a sequence wait](bugs/first-to-fail-returns-alone.md) that the release rode out. The earlier count had missed both: it had no rack that returns whole, and no sequence of five events.

## The count

`go test ./test/model -all -v -run Rivals` plays 17 kinds of event three deep on nine nodes in three racks, and 10 kinds five deep on three nodes.
A *play* is a sequence with one choice of nodes, after which plain Raft serves. A *sequence* is ridden out if all its plays are. The model is coarse, and gives every play the same weight.

| design | sequences, 10 s apart | 2 min apart | plays, 10 s apart | 2 min apart |
|---|---|---|---|---|
| *Nine nodes: plain Raft* | 1,623 | 1,739 | 104,236 | 143,549 |
| Every absent voter is replaced | 1,342 | 1,565 | 97,720 | 138,362 |
| **One keeps its seat, if a rack would otherwise have three** | 1,348 | 1,571 | 95,644 | 136,214 |
| *Three nodes: plain Raft* | 12,018 | 12,018 | 602,349 | 602,349 |
| No witness, as released | 6,138 | 6,138 | 378,729 | 378,729 |
| **A witness** | 6,962 | 7,503 | 423,969 | 453,999 |
| A witness that resigns when the dead voter returns | 6,972 | 7,518 | 423,939 | 453,939 |

## Seats

The entry for the bug said that keeping the seats would bring back the wait after a reboot. That is true of two seats, but not of one. A rebooted voter needs three sound answers, and four running voters give them.
Six nodes had always been in that state, for want of a free node, and so never had the bug.

With seats of one, two and two, any two racks are a majority. The price is that two running voters may not be in doubt together, since they and the dead one are a quorum.
No choice of quorums avoids that. If rack A's return may let A and B go on without C, then B's machines can afterwards be restored to the moment before, with A off again.
Every running disk is then as it is after a power cut of B. So a design waits either after that power cut, or when C fails and A returns.

The two counts disagree. Replacing every voter wins half of the plays in which a second rack loses power, those in which it has only two voters, and loses half of those in which the first returns.
The model has more of the former. The seat is kept all the same, for three reasons:

- It loses no sequence, and nothing that the release rode out.
- What the cluster bears does not depend on which rack fails, so it can be promised.
- With three voters in one rack, the metadata can commit inside that rack. If it then burns, definitions are lost and `drover recover` is needed. The wait that is accepted in exchange ends with `proceed-without`, and loses nothing.

The seat is still given up if the node is drained or lost, if a running voter must leave, or if a fourth rack has a free node. The decision is the leader's own, so it needs no cluster version, and no rule of rejoining has changed.

My first count showed a tie. The plain Raft that it compared with replaced every voter too, so the very plays in question were left out. The second gave the seat 18 sequences, of which 12 came from the model's not spreading the voters again when a rack returns.

## The witness

A is dead, and B has stopped in order and named C. No rule rides out both of these:

1. B's machine reboots, and B and C go on without A.
2. C falls silent, A returns, B's process starts, and A and B go on without C.

Suppose that one does. Take a snapshot of B's machine while it is stopped, and let C be only cut off. By 2, A and B confirm a message. A dies, B's machine starts from the snapshot, and the cut heals.
B has the disk of its stop and no mark, and C has heard from nobody since that stop. That is all that they have in 1, so they go on without the message, although only B has failed.
The model's counter-example `WitnessFirst` is this history.

It does not help if C's disk is lost and a new node has its name: the old C may still run behind the cut. Nor does it help if A returned while C was up, since in 1 it may have done so and died again.
The witness could resign at that moment, and tell A. That is the table's last row: it wins the reported order of events, and loses a reboot beside a node that comes and goes.
It gains 10 sequences and loses 30 plays, and needs a new message and a new safety rule, so at first it was only counted.
A time limit on the attestation would end the wait, but promise 6 would then rest on the clock of a machine that may have been paused.

So the witness stays. It wins 854 sequences, the shortest of two events. It loses 30, each of five events in which all three nodes fail. The warning names C, and says that `proceed-without` loses nothing unless a running disk was restored or damaged.

## The witness resigns after all

The counts called it a tie, but they give every play the same weight. What a resignation wins is a regression: two nodes run, no machine has rebooted, and both have every message. What it loses, v0.3.0 did not ride out either.

The other cure that a check proposed was to name a witness only if the machine is going down. It was not built. A node can rarely know that, and whoever stops it by hand and then reboots would lose what witnesses are for.

C resigns once B has stopped or refuses connections, and the metadata has a leader and A has caught up. It does not while B is merely silent: B might return in the same run, and name C later.
The model has one new step, in which a sound disk hears of the resignation. Without the rule that C then attests nothing, it loses an entry in eight steps, and so does the simulator.

## An independent check with old disks

Eight plays on six real nodes in three racks put back old machines, old disks or an empty disk beside a dead rack, some from before the seats had changed. None lost a message that could be read back, or a queue.
In two, five queues waited for an operator, as they must: they were declared while a rack was down, and both machines of the rack that had two of their copies were restored.
