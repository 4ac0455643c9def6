# Tests that changed when versions 2 and 3 stopped serving

[No client is served under those versions](../serving-one-old-version.md), so a test that required their behaviour has no scene left.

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
