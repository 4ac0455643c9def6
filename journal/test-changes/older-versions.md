# Tests that changed when older versions stopped serving

[No client is served under an outdated version](../serving-one-old-version.md), so a test that required their behaviour has no scene left.

## When versions 2 and 3 stopped serving

| package | test | what became of it |
|---|---|---|
| `broker` | the cases for version 2 or 3 of tests on wide commits, deleted sources, hashes, attempts, binds, delivery counts and late acks; `putback_test.go` | Deleted. The cases for the newest version stay. |
| `gateway` | `TestAMQP10IsRefusedUntilTheUpgradeIsFinalized` | Deleted. Every client is refused. |
| `queuehost` | `timeout_test.go`, two scenes and one test of leases | Deleted with the leader's timeouts. A gateway's timeout is a requeue or a release, whose scenes stay. |
| `queuehost` | `TestLettersThatAreUnderWayArriveOnceAcrossTheUpgrade` | Deleted with the writer of old plans. v0.3.0's data directories still have letters that wait. |
| `queuehost` | all others | They ran under version 2, and now run under the newest. So the chaos test no longer expects a count of 0 acks. |
| `core`, `controller`, `sim` | tests of moves, stops, old disks and policies of a non-durable queue with one copy | The same scenes, with an exclusive queue on another node than its owner's. |
| `core` | tests of such a queue's lease, name and declare, and of its copies at the raise | Deleted. `outdated_test.go` and the old data directories check the raise. |
| `core` | `TestWrongClocksEndNoTTLEarlyInAQueueThatHasBeenIdleSinceBeforeTheFinalize` | Deleted, and not replaced: this tree can no longer write its queue. |
| `sim` | `UpgradeFromThird`; zones and convoys before finalizing | The storm rolls from the previous version. The other two are deleted. |
| `rabbit`, `runbooks` | refusals and omissions under version 2 or 3 | `TestAnOutdatedClusterServesOnlyItsOwnPaths`. |

## When version 4 stopped serving

| package | test | what became of it |
|---|---|---|
| `broker` | `fourth_ending_test.go`, `fourth_orphans_test.go`, `fourth_remains_test.go`, `fourth_uncommitted_test.go` | Deleted. [Their successors](closed-queues.md) came with closed queues. |
| `broker` | `fourth_growth_test.go`, `fourth_requeues_test.go` | Deleted with the room that letters took without a grant, and with the marks on requeues. |
| `broker` | the case for version 4 of `TestNothingIsBroughtThatCouldNotBeMarked` | Deleted with that refusal. |
| `broker` | `TestAWideCommitWhoseSourceIsOutOrHasTakenItsJobBackHasNoEffect` | It ran under version 4, and now runs under the newest. |
| `queuehost` | `fourth_removal_test.go`; the delete in `TestADiskThatStandsStillDoesNotEndTheWaitForDeadLetters` | Deleted, since a delete no longer waits. `TestAClosedQueueWaitsForItsDiskToReadWhatALimitHasTaken` has the same fault. |
| `queuehost`, `rabbit` | those of `clock_test.go`, `desertion_test.go`, `memory_test.go`, `transit_test.go` and `missing_test.go` that chose version 4 | The same scenes, under a version that is served. |
| `core` | `fourth_ending_test.go` | Deleted. `TestQueuesThatWaitedToEndInV050LoseNothing` opens such queues as v0.5.0 wrote them. |
| `core` | `fourth_synctime_test.go` | Deleted with the mean sync time. |
| `backup` | `TestABackupTakesAServerNamedQueueOnlyOnceNoOlderReleaseMustRestoreIt` | `TestABackupTakesADurableQueueThatTheServerHasNamed` is its case for version 5. |
| `sim` | `Upgrade`, `UpgradeFromPrevious` | They roll from version 5 to 6. Queues end under workers, and a mover publishes, on both sides of the raise. |
| `planted` | "letters on their way count as turned away" | Deleted, since nothing drops letters that are turned away. |
