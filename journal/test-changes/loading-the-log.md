# Tests that changed with [loading the log](../loading-the-log.md)

| old | new | why |
|---|---|---|
| `multiraft`: `TestAProposalSurvivesADamagedLog`, a fault test | the same | It required that the read has failed when `Propose` returns, and no read happens there now. It waits up to 10 ms for the failure, and then proposes again, so that Raft still meets the damage within `Propose`. |
| `core`: `TestACopyIsKeptIfItsCheckpointCannotBeReadDuringAStart`, a fault test | the same | It made reads fail once `Open` had returned, and the checkpoints are now read within `Open`. The same fault now begins at the first of those reads. It checks the same. |
| `sim`: `TestAStoppedVoterWaitsForItsDeadWitnessAndSaysWhatAWaiverRisks`, a fault test | the same | It started a second consumer beside that of `besideADeadNode`, and each was judged as the queue's only reader. Seed 2 took another course, in which one rightly found the queue empty while the other held its only message. The second consumer is gone, so the rule for a sole reader still applies. |
| `wal`: `TestEntriesAreNeverReadOnTheLoop`, which was expected to fail | the same | It also requires that a load gives the entries and the checkpoint. |
| the simulator's storms, and `TestNoFileIsTouchedOnAnEventLoop` | the same | They lost their exception for reads of the log. |
| `planted`: "a commit before the leader's sync" | the same | A field in its pattern has another name. |

Tests that read a log from outside the loop now call `ReadEntries` and `ReadCheckpoint`, which are the former `Entries` and `LoadCheckpoint`.
