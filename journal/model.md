# A model of all that we add to Raft

## The problem

The [new rules for rejoining](rejoining.md) were argued in comments, as the 30 s timer had been. The simulator had passed that timer for as long as it existed.
What goes wrong here takes one old disk and about ten messages in one particular order, which random faults seldom produce. So someone who had not designed the rules
set out to break them, with a checker that visits every state. [docs/raft.md](../docs/internals/raft.md) has the rules as they are now.

## Go, and the real packages

Spin or TLA+ would have checked a second description of the rules, which can be right while the code is wrong. Here the checker is 300 lines of Go, and the model calls
`rejoin`, `member` and `trust` for every decision. Only Raft and the wiring are written twice. So a change to those packages is searched
without anybody having to describe it again, and `make planted` shows that a bug there fails the model.

The cost is speed, and a state that must hold no pointers. Each real `rejoin.State` gets a number, and each call on it is made once and remembered.

One model of everything was out of reach: three voters, two elections, one old disk and one late message came to 52 million states. What made it fit:

- **Two models.** One follows a node's evidence through its restarts, and shows that a verdict is never better than the truth. The group's model then takes any such verdict.
- **A message and its reply are one step,** unless one is lost or late. Only one or two may be late. Most races need none, since a leader keeps what it has been told.
- **Many small scenes,** some of which begin with a fixed prologue. Nodes that can trade places are counted once.
- **Dead ends are found by healing.** From each state, all nodes return and take turns until a leader has committed. The invariants are checked meanwhile, so each scene sees
  an election or two further than its budget. Four of the findings below first showed there.

## What it found

Each is now a planted bug, and all but the seventh a trace that is played on real replicas.

| the hole | found by | the fix |
|---|---|---|
| **Three voters, one old disk, one crash.** B acknowledges an entry and forgets it. C answers B, and then gets the entry. A commits on those two, crashes before its own sync, and answers B. No answer shows the entry. | the search, in 11 steps | Nobody hears of a commit before the leader's sync. That replaced a flag on acknowledgements, and costs a client nothing. |
| The same in a group of five, if the leader's disk fails between the answers. | reading that trace | Ask everybody a second time. That is now done by the fence. |
| The same if the leader is a caretaker that commits its own removal and is erased. | the search | The same. |
| B has suspended C, and the two are a caretaker's majority. Nobody waits for a learner. | reading | Suspensions are lifted before a caretaker is heard. |
| B has suspended A, and the two commit under a reserve. | the search | An excused quorum is also covered with each possible leader. |
| An erased reserve is waited for for ever. | a random walk | It counts as lost once its removal is known. |
| An erasure made a deposed leader's pending change look committed, and hid the real one. | reading | It shows only that *some* change followed. |
| After a waiver, the only copy of a confirmed entry was cut without being set aside, if it had led in the new era for a moment. | the search | The tail is measured from before the era. |

The first three are one mistake: **answers are not from one moment.** The design had seen that for a silent member, and fenced it. It had supposed that a member which
answers can say what it has done.

One rule had no counter-example and was deleted. A node that answered a fence for a replica which it lacked used to store a doubt. But such an answer never stands in
for a silent member's. A second is more than is needed: a fence of one term passes the small scene of five voters, and we keep two.
`ErasedIsSilent` has a counter-example only if `Search` is out too. It stays, because for the metadata's own group the search has only a remembered list of voters to go by.

## The inputs

Two later bugs passed this model, because it was handed their wrong conclusions as facts. An empty disk under a node's name counted as proof that the old disk was gone,
and a run that had dropped out of the disk's history counted as proof of a rollback. So when recovery was simplified, the model took in what it had assumed:

| input | how it is modelled | what finds the bug if it is put back |
|---|---|---|
| A disk is away, intact, while another runs in its place. | `shelve` and `put-back` | the rule `OwnDiskAnswers`, and two planted bugs |
| A start fails. | `failed-start`, through the real `trust.Begin`. A doubt that only such starts have caused is an error. | two planted bugs |
| A disk is gone for good. | It is silent for ever. Healing waives it, as an operator would, and nothing may be lost by that. | a planted bug |
| A disk goes back after it has left the group. | It does not count against the number of failures. | the rule `Search`, and planted bugs |
| A sole voter grows. | Its disk may fail once another holds all that is committed. | a planted bug |
| Peers remember marks, and the metadata is rewound. | `note` and `rewind`, judged by the real `Shown` and `Judge` | three planted bugs |

The metadata's holders are now the fewest that it could name, which are the members of the last committed configuration. They used to be every node of the scene.

The simplified rules had five holes, and each is now a planted bug. All are in the search for holders, which is the one rule that relies on something outside the group.

| the hole | found by | the fix |
|---|---|---|
| A holder answers before the fence. The floor comes from the answers after it, and so leaves out the holder's log. | the search, in 10 steps | Holders answer from behind the fence. |
| An erased member counts as a second failure, which excuses a silent member. With the metadata's holders only remembered, nothing else waits for it. | reading that trace | Only members that are in doubt count. |
| An operator waives a disk that was wiped after it had left. That also ends the search, although another holder has everything. | reading | A waiver needs the other holders too. |
| Two disks move the group to a node that one of them has suspended. Both go back, one after it has left. | reading | An excused holder is spared only if it is a voter. |
| C goes back, hears the new member D early, and is replaced while it still waits. Then A goes back, and C trusts D's early answer. | the search, in 11 steps | A group in mid-move is fenced if some quorum has no sound answer. |

The first and the last are the old mistake again: answers are not from one moment.

These rules have no counter-example in the model:

- **An answer in doubt may stand in for an excused voter.** It spares a wait only when both remaining copies lose power beside a dead third.
- **A removed member needs no fence,** and the patience before a fence. They spare an election, and no wait.
- **A late mark turns doubts into certainties.** That matters only when a majority has gone back, which no scene allows. Package `trust` tests it directly.

`VerdictFirst` no longer prevents a loss. Without it a crash would make an intact disk an old one, and that is now its counter-example.

## Wrong guesses

- **The first fix for a forgetful member was a fence.** It was safe, but every group that has ever moved has an erased member in its prior configuration, and each would have paid an election
  at each power cut. A second question was enough, since that member can no longer use what it was told. The fence has since replaced it again,
  and leaves out a member whose removal every answer shows.
- **We argued that a reserve could not be the leader of an excused quorum to any harm,** and wrote that down. The scene that was added to confirm it failed within two seconds: the argument had
  forgotten that a restarted replica may count by the configuration before. Scenes that mix two features found what scenes with one had passed.
- **Random walks are weak here.** With every fault at once, 20,000 walks find the counter-examples of 21 rules out of 31, and not the first hole above. Small exhaustive scenes found one for every rule that remains, most in under a second.
- **Twice the invariant was too strong.** A deposed leader may overwrite a committed entry on a node outside the majority. And after a waiver a node may drop part of the old branch, if another has all of it.

## The scenes

| model | scenes | states | deepest | what happens in them |
|---|---|---|---|---|
| evidence, a queue's replica | 12 | 49 million | 33 steps | up to three restarts on two machines, orderly stops, two old disks, suspensions, late registrations |
| evidence, the metadata's | 4 | 42 million | 23 | the same, with the other voters' notes in place of suspensions |
| three voters | 11 | 16 million | 23 | old, torn and empty disks, power cuts, unsynced writes, late messages, suspensions |
| five voters | 9 | 11 million | 25 | fences, and two failed disks at once |
| moves | 15 | 23 million | 29 | each kind of change, caretakers, erasure, a wipe after leaving |
| reserves | 9 | 25 million | 26 | elections and old disks in a pair, a reserve that gives way or is erased |
| waivers | 6 | 22 million | 28 | eras, with two elections, a late message or a move |

All are exhausted. `make model` also searches anew for the counter-examples of 40 rules, and takes 250,000 random walks. That took about 16 minutes
on six cores of a busy machine. `make test` searches the smallest scenes, and plays the stored counter-examples.

The walks also came to waits that only an operator can end, and that the check of dead ends now allows. One of a bare pair has lost or forgotten its whole replica. Or an old disk and a wiped one were a
majority of the configuration before, and nobody knows that the wiped one's removal was committed. Or the branch that a waiver abandoned had erased a member, and another then fails.

## What it cannot see

- **Anything larger.** There are at most five nodes, two elections before the healing, and one or two entries. Many scenes fix who fails or who stands, and the larger ones have leaders sync at once.
- **The wiring,** except along the counter-examples. The model of Raft is ours, and so is its idea of what multiraft does. Pre-votes are one step, and snapshots only create replicas.
- **The two models together.** The metadata is a perfect register to the one, and a group like any other to the other. A waiver in the metadata is only the loss of the last registration.
- **A voter that loses its note of a run** while that disk moves between two machines.
- **The metadata's own holders.** A replica of the metadata has only the voters that its disk remembers. If two of three go back together, one of them after a move has
  replaced it, they can elect the old branch. That is the counter-example of `Search`, and only a peer's mark can expose it.
- **Time.** It shows that a group *can* recover, not that its timers will let it, or how soon. That is the simulator's work.
