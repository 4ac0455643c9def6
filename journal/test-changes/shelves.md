# Tests that changed when shelves replaced convoys

Convoys are deleted, so their tests could not stay as they were. An independent reader has since [checked the tests of that time](review-after-shelves.md), and lists what was not read.

| was | is | what changed |
|---|---|---|
| `TestAConvoyStoresExactlyWhatSingleStepsDo` | `TestAShelfStandsForExactlyWhatSingleStepsDo` | It wakes the copies before it compares them. A copy that wakes has a checkpoint in place of its older entries, so it compares the checksum of the whole history and not the entries. It now also reads the bodies back. |
| `TestAConvoyIsSafeToInterruptAnywhere` | `TestAShelfIsSafeToInterruptAnywhere` | The same mishaps and limits, and one more mishap. The points now include the forming. The check that a vote never changes forgets a copy's vote when it boards, since it is then given to the winner of that term. |
| `TestAnyStepsInConvoysAreSafe` | `TestAnyStepsOfShelvesAreSafe` | The same seeds and faults. Shelves also merge, and two draws in a hundred went from proposing to standing. |
| `TestOnlyACopyThatIsWhereItsLeaderIsTakesASeat` | `TestOnlyACopyThatIsWhereItsSeatBeginsBoards` | A seat has no configuration of its own to compare, since the checksum covers it. The replica's ID is spoilt in its place, and each case is also tried on a seat that merges. |
| `TestAnHeirSurvivesAnOrderToStandForSeatsThatItHasLeft`, `FuzzAConvoyStepIsSafeToRead` | deleted; `FuzzATableIsSafeToRead` | They tested messages that no longer exist. |
| the simulator's `TestConvoys` | `TestQuietQueues` | The same storm and seeds. The time until a queue boards varies with the seed, and seats are woken at random. |
| `scenarios/convoys-through-faults.yaml` | `shelves-through-faults.yaml` | Only the name. |
| eight planted bugs of convoys | eight of shelves | |
| `TestSleepingChangesNoFrame`, `TestPausesEndOnTimeThroughAMoveAndAPowerCut`, `core`'s `rig.dormant` | the same | A dormant copy no longer folds its queue's state, so they ask only that it has dropped its Raft. Two planted bugs of folding went with the code. |
| `core`'s `rig.holders` | the same | It counts a seat as a copy. |
| the lab's watcher of a move | the same | It rested for five times the length of a listing, also of one that it had given up, so it saw the end seconds late. It now rests only after a listing that it finished, and takes no claim of the end from a status that has not yet noticed a node that the scenario stopped. What it checks is the same. |

The simulator's ledger now watches seats as it does copies. A node whose disk was damaged may lose a seat without proof, as it may lose a copy whose checkpoint cannot be read.

`TestAfterABlackoutAQueueInUseDoesNotWaitForTheUnusedOnes` passes once its queues are on shelves. It now runs without them, and still shows its bug for copies that have not boarded.
So do `TestAfterABlackoutAQueueInUseDoesNotWaitForIdleOnes`, `TestIdleCopiesRestartAndElectWithoutWaking`, `TestANodeSpreadsTheRecordsOfAPlanOverTime` and `TestAnIdleQueueThatAClientWaitsForGetsItsLeaderFirst`, which count the records and elections of single copies. Their limits are the same.

The simulator's `TestAQueueIsNotClosedForAnHeirThatFellSilentDuringTheMove` now publishes once through the leader before the drain. Its seeds and limits are the same.
New queues number their followers in another order, so at seed 3 the heir became the metadata's leader. The test's first publish then had to ask a silent node for the queue, which is not what it measures.
Of 40 seeds, 7 failed as it was, each with such an heir, and none fails now. A second reader found the change as strict: v0.6.0 fails the old test too when it is the metadata's leader that falls silent, and without the rule that the heir must have been reached since the last step, the new test fails at 3 of its 5 seeds.
