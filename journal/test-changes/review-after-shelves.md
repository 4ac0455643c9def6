# An independent check of the tests that changed with shelves

An independent reader, who wrote none of these changes, read how the fault tests changed between c9d9ed9e and 8bf3d766.
The reader found no raised time limit and no dropped seed. The worst losses are in tests that nobody edited, whose scenes changed when idle queues began to board.
The trials below were made on a private copy. Rows 1 to 3, 7 and 8 have been mended since, as their last column says, and so have [rows 4, 5, 9 and 10](births.md).

## Weaker

The notes in this folder do not mention the first, second, third and seventh.

| | test | what was lost | what would restore it |
|---|---|---|---|
| 1 | `core`: `TestADrainOfGroupsOutlastsTheMetadataLeader`, unedited | It kills the metadata's leader once the leaver has fewer `Replicas()`. Boarding now lowers that count. On all three seeds the leader dies while the leaver still has all of its 18 copies, so no longer in the middle of the drain. | Count with `Copies()`. It passes so. |
| 2 | `core`: `TestDenseNodesTakeAReturnAndABlackoutInTheirStride` and `TestASlowNodeCallsNoDiskOldAfterABlackout`, unedited | Their queues now board. A node runs 268 replicas where it ran 4,001, and 301 where it ran 1,501. The limits of 1,000 messages in a turn and 1 s of elections were set for the larger number. | Also run both `withoutShelves`. They pass so. |
| 3 | Checks that a copy has gone, unedited | `Replica(group) == nil` is now also true of a seat. It is used so in `core`'s `identity_test.go` (twice), `janitor_test.go`, `recover_test.go` and `waiver_test.go`, and in `sim`'s `crowded_test.go`, `regression_test.go` and `transient_test.go`. Only queues of placement groups board, and the reader did not see a seat in these scenes, so the gap may be only latent. | Use `Has(group)`. |
| 4 | The simulator's ledger | A seat may be erased without proof on any node whose disk was **ever** damaged, for the rest of the storm, even after it is mended. A running copy has no such excuse, and these queues were held to the rule before they could board. | Remove the exception, or confine it to the shelf that was damaged. The ten default seeds of `TestShelves` pass without it. No others were tried. |
| 5 | `core`: `TestAnIdleQueueThatAClientWaitsForGetsItsLeaderFirst`, `TestANodeSpreadsTheRecordsOfAPlanOverTime`, `TestIdleCopiesRestartAndElectWithoutWaking` | They are as strict for single copies, but no longer test the default. With shelves the first two cannot run as written, since they take a replica for a queue, and the third passes. The new tests of seats cover blackouts. The reader saw none that bounds a waiting client's confirm after one of three dense nodes dies, or the records that seats derive in 5 ms. | Keep them, and add those two scenes with shelves. |
| 6 | The act `metadata-recovery`, with the default flags | It required every queue to confirm within 60 s, and now lets 27 of 31 wait. It judges the reworded P31 and P94 faithfully, and is stricter about reports, waivers and losses. But the promise gave way, and the system did not change. | Fix [the bug](../bugs/blackout-beside-a-dead-node.md). Until then, keep the old demand with `--name-anchors`, and the known failure in `sim/waits_test.go`. |
| 7 | `core`'s sinks `broadcastSink`, `sentMessage`, `mandatoryAnswers` and `requester` | They embedded a nil `Sink`, so an unexpected `Failed`, `Deliver` or `Cancelled` crashed the test. `BaseSink` ignores them. The note names the change, but not this effect. | Embed a sink that fails the test on those calls. They now embed `waryBase`, which also fails on an unexpected return. |
| 8 | `rawnode`: `TestTheFastPathDoesExactlyWhatTheLibraryDoes` | Only one in 64 of the large proposals can now approach the tape's bound on bytes. The new test of busy groups fills the tape by entries, and not by bytes. | Draw from the whole range on some seeds. Every seventh now does. |
| 9 | `TestAShelfStandsForExactlyWhatSingleStepsDo` | It compares the term, vote and commit index in memory, where its forerunner compared those that were stored. The checksum in place of the entries is sound. | Compare `stream.HardState()` too, once the woken copies have written it. |
| 10 | The planted bugs of shelves | None is caught by `TestAnyStepsOfShelvesAreSafe`, so nothing shows that this storm can still fail. Its forerunner had one. | Name it as a catcher of one. |

## The others

| test | verdict |
|---|---|
| `TestAShelfIsSafeToInterruptAnywhere`, `TestAnyStepsOfShelvesAreSafe`, `TestOnlyACopyThatIsWhereItsSeatBeginsBoards`, `TestACopyInDoubtTakesNoSeat` | As strict. They keep the faults, seeds and limits, and now read bodies back. A vote is forgotten only when a copy boards, and one leader for each term is still required. |
| `TestConvoys`, now `TestQuietQueues` | As strict. It has the same storm and seeds. |
| The model of convoys, the heir of an empty convoy, and the fuzzing of a convoy's step | Subject gone. A node only refuses convoys now, and that has a test. |
| The checks of folded state in `TestSleepingChangesNoFrame` and `rig.dormant`, and two planted bugs | Subject gone. |
| `TestPausesEndOnTimeThroughAMoveAndAPowerCut` | As strict. Random waking ends only after the faults, and the pause must still end on a dormant copy. |
| `TestAQueueIsNotClosedForAnHeirThatFellSilentDuringTheMove` | As strict for its subject. It no longer covers a node's first publish while the metadata's leader is silent. |
| The backlog of 24 messages in place of 40, in `replaced_test.go` and `open_replaced_test.go` | As strict. With 40, the queue is never wrecked and the known bug does not show, so the smaller backlog keeps the harder scene. |
| `TestOnlyMessagesThatWaitAreSpilled` | As strict for the new rule of spills, and a new test has the old number. |
| `TestAfterABlackoutAQueueInUseDoesNotWaitForTheUnusedOnes` without shelves | As strict. It keeps a known bug in view. |
| `core/open_slow_test.go`, deleted | Stricter. Its test is in `veryslow_test.go`, must now pass, and has four lengths of sync. |
| `TestADrainTakesBackTheSeatThatASlowNodeCannotFill`, deleted | As strict. A known failure of one function became a whole drain that must end in 15 s. |
| `TestAQueueThatWasIdleIsMeasuredAgain` | As strict. It looks for the leader later, with the same bound. |
| `TestANodeThatDiesBeforeAFenceIsAwaitedAsSilent`, `TestAClosedQueuePassesOnItsLettersBehindOneThatIsTurnedAway`, the act `migrate-exact` | As strict or stricter. These are the last check's repairs. |
| `TestALateFrameOfALostRunCostsAVoterNoFiles`, and the receivers in `transport` | As strict. They copy what is now lent. |
| The queue's random test | As strict. The audit recounts the further lines after every entry, and is on in that package and in the simulator. |
| The simulator's rest, inventory and audit of bodies, and its transfers of small backlogs | As strict. They count seats as copies. |
| `TestUsers` | As strict for a node that runs. A paused node is no longer judged 35 times in one instant. |
| `TestAFalseHintLetsNobodyInAndKeepsNobodyOut`, deleted | Subject gone, but only because its promise was withdrawn. SECURITY.md says so. |
| The test of `meta.Ordered`, deleted | Subject gone. `Ordered` now wraps `flat.Map`, which has such a test. |
| The planted bugs that moved with their code | As strict. The one of paused keys also accepts the audit's finding, so it no longer shows that the clients' check of order would catch it. |
| The walks of `test/model/group`, the other changes to `test/promises`, and the lab's watcher | As strict. The new options keep the old behaviour by default. |

## What was not read

- Most of the changed tests of `frontend/broker`, all of those of `server/admin`, `server/backup`, `server/cli` and `server/node`, and the end of those of `control/meta`.
- The tests in `internal/queue` itself, other than `queue_test.go`. Only their changed words were compared, and those were renames.
- The change to `memnet`, and the new tests, except where they replace an old one. Of the model of shelves and the test of `flat.Map`, only the names were read.
- Other unedited tests whose scenes shelves may have changed. The first three above came from one search for `Replica` and `Replicas` in `core` and `sim`, so there may be more.

No planted bug, promise check or test of `interop` was run. The only change in `interop` is a new test.
