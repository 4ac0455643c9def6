# A model of all that we add to Raft

## The problem

The [new rules for rejoining](rejoining.md) were argued in comments, as the 30 s timer had been. The simulator had passed that timer for as long as it existed.
What goes wrong here takes one old disk and about ten messages in one particular order, which random faults seldom produce. So someone who had not designed the rules
set out to break them, with a checker that visits every state. [docs/raft.md](../docs/raft.md) has the rules as they are now.

## Go, and the real packages

Spin or TLA+ would have checked a second description of the rules, which can be right while the code is wrong. Here the checker is 300 lines of Go, and the model calls
`rejoin`, `member` and `peer.Identity` for every decision. Only Raft and the wiring are written twice. So a change to those packages is searched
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
| The same in a group of five, if the leader's disk fails between the answers. | reading that trace | Ask everybody a second time. |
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

## Wrong guesses

- **The first fix for a forgetful member was a fence.** It was safe, but every group that has ever moved has an erased member in its prior configuration, and each would have paid an election
  at each power cut. A second question is enough, since that member can no longer use what it was told.
- **We argued that a reserve could not be the leader of an excused quorum to any harm,** and wrote that down. The scene that was added to confirm it failed within two seconds: the argument had
  forgotten that a restarted replica may count by the configuration before. Scenes that mix two features found what scenes with one had passed.
- **Random walks are weak here.** With every fault at once, 20,000 walks find the counter-examples of 21 rules out of 31, and not the first hole above. Small exhaustive scenes found one for every rule that remains, most in under a second.
- **Twice the invariant was too strong.** A deposed leader may overwrite a committed entry on a node outside the majority. And after a waiver a node may drop part of the old branch, if another has all of it.

## The scenes

| model | scenes | states | deepest | what happens in them |
|---|---|---|---|---|
| evidence, a queue's replica | 6 | 12 million | 32 steps | up to three restarts on two machines, orderly stops, two old disks, suspensions, late registrations |
| evidence, the metadata's | 3 | 11 million | 22 | the same, with the other voters' notes in place of suspensions |
| three voters | 10 | 15 million | 23 | old, torn and empty disks, power cuts, unsynced writes, late messages, suspensions |
| five voters | 8 | 8 million | 29 | fences, and two failed disks at once |
| moves | 9 | 12 million | 26 | each kind of change, caretakers, erasure, a wipe after leaving |
| reserves | 7 | 24 million | 26 | elections and old disks in a pair, a reserve that gives way or is erased |
| waivers | 4 | 14 million | 28 | eras, with two elections, a late message or a move |

All are exhausted. `make model` also searches anew for the counter-examples of 39 rules, and takes 250,000 random walks. That is about 35 minutes of one core, spread over
all that there are, and 7 GB of memory. `make test` searches the smallest scenes, and plays the stored counter-examples.

The walks also came to waits that only an operator can end, and that the check of dead ends now allows. One of a bare pair has lost or forgotten its whole replica. Or an old disk and a wiped one were a
majority of the configuration before, and nobody knows that the wiped one's removal was committed. Or the branch that a waiver abandoned had erased a member, and another then fails.

## What it cannot see

- **Anything larger.** There are at most five nodes, two elections before the healing, and one or two entries. Many scenes fix who fails or who stands, and the larger ones have leaders sync at once.
- **The wiring,** except along the counter-examples. The model of Raft is ours, and so is its idea of what multiraft does. Pre-votes are one step, and snapshots only create replicas.
- **The two models together.** The metadata is a perfect register to the one, and a group like any other to the other. So the rule for registrations after a waiver in the metadata is not modelled.
- **Peers' marks of a position,** which only ever expose more. Nor a voter that loses its note of a run while that disk moves between two machines.
- **Time.** It shows that a group *can* recover, not that its timers will let it, or how soon. That is the simulator's work.
