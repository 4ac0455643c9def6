# A second independent check of the tests that changed for v0.8.0

These verdicts are model-made. A checker that wrote none of the changes read every change between abb855a9 and 1a6908d1 to a test that existed at the first, and to the simulator, the model, the lab and the scenarios.
They are by reading, unless a row gives runs. No scenario file changed, and no seed was dropped. Nobody else has checked the tightenings.

The authors' reasons are listed by subject: [doubts](doubts-speed-for-v0.8.0.md), [losses](losses-for-v0.8.0.md), [the metadata's speed](metadata-speed-for-v0.8.0.md), [Paho's tests](paho-races-the-broker.md), [the customer's size](the-customers-size-for-v0.8.0.md),
[windows for moves](windows-for-v0.8.0.md) and [wrong answers](wrong-answers-for-v0.8.0.md).

| test | verdict | why, and what was done |
|---|---|---|
| `core`: `TestMovesYieldToANodeThatLagsAndTheDrainStillEnds` | **Weaker. The old form fails.** | Its lag now begins 1 s before the drain, and not 3 s. With 3 s, a leader usually runs 8 to 10 moves with a node that lags by 150 ms, and 5 at 600 ms, against the bound of three (four seeds each). The design means that: moves yield only to lag that they add. So a node that lagged before a drain gets more moves than it did. It was not tightened. To count only that node's moves is right, and the demand that the others go on is stricter. |
| `core`: `TestMovesAddLittleToTheLagOfANodeThatIsShortOfCPU`, which took over that case | **Weaker; tightened.** | It had no bound on moves. It now has the old one of three, which 24 of 24 seeds meet. Its node's worst lag is 375 to 600 ms, from a usual 60. That is not little, but at abb855a9 it was 2.1 s (one seed). |
| `core`: `TestRestoredVotersThatWereDrainedKeepWhatTheyConfirmed` | **Weaker than needed; tightened.** | The second outcome is sound, since those nodes confirm nothing and keep their data. But eleven of twelve seeds could take it, and it lacked the other test's check that the true cluster confirms. It has that now, and half of the seeds must follow the true leader. Of 200 runs, 197 did, and all passed. |
| The lab's class `majority`, and those below it (not listed) | **Weaker; tightened in part.** | A node that held a copy as it was struck rightly counts against a queue's majority. But so did one that got its copy only after it had returned, as it may in `drain-rack-dead`. That could excuse the stalls and nacks of a queue that never lacked a majority. It no longer counts; no large scenario was played with that. A learner that is struck still counts, since it may be promoted between the question and the blow. |
| `steward`: `TestAStepWaitsForTheEvidenceThatItDependsOn` | **Weaker; tightened.** | The rule was eased only for shelves, but this test no longer showed that. `TestOnlyAShelfsTransfereeMayHaveBeenReachedBeforeTheChangeWasCommitted` does. |
| `interop`: `TestRabbitMQ4AndDroverDeliverTheSameAfterAMove` and its twin | **Weaker. The old form no longer holds.** | The old check now needs `--allow-conversion`. By default a quorum queue's message without headers gains an empty table. The twin allows only that, and the runbook says it. |
| `sched`: the tests of the window, and `TestSlowConfirmsDoNotRaiseTheLeastRate` | Rightly outdated | The threshold was a lag of 50 ms, and is 100 ms above the usual one. The window must still close and open within 2 s, now at four usual lags. |
| `core`: `TestACopyThatKeepsAskingInMidStepLetsARecoveryThrough`; `multiraft`: `TestANodeThatHasLeftIsNotBlamedWhileOtherAnswersAreDue` | As strict | Both play the old seeds and more, and judge each as before. Only the share of seeds that must set the scene fell, and not their number. |
| `sim`: `TestATransientQueueGoesOnOnceTheTargetThatItAwaitsIsGivenUp` | As strict | The order goes through a fixed node, so that the scene reaches its fault. The fault and the checks are the same. |
| The model's shelf, which now knows every committed removal (not listed) | Rightly outdated | It follows the product. A shelf that has not heard of the removal wakes its seats instead, which the model can still do as a step of its own. |
| The model of evidence keeps a disk's addendum, after its two tests failed | The old model was wrong; stricter now | Its disk forgot a value that the product stores, with the same call as the record. No scene, budget or rule changed. |
| Paho's `Test_cleanUpMids` and `Test_cleanUpMids_2` are left out | Wrong tests; stricter now | A quick and right answer fails them. The replacement plays their traffic, and checks the deliveries too. |
| `controller`: two tests in `floods_test.go` | As strict | They have the sizes at which the new bounds bind, and the lobby's test demands that some nodes wait. |
| `thread`: `TestASleeperNoticesThatItsProcessWasStopped`; the rigs of `broker`, `backup` and `controller`; a planted bug's text; tests in `flat`, `feed`, `meta` and `steward` that follow new signatures | As strict, or stricter | No limit or expectation was eased. The packed forms are now checked in both encodings. |
| The lab waits for restarted nodes to answer before it verifies, looks again as soon as a fault has ended, and reports the worst of several heals (not listed) | As strict | The verification and its time limit are the same. But `done_after_heal_s` has less of the lab's own waiting in it, so older figures do not compare. |
| `migrate`: `TestAQueueThatWasDeclaredDuringTheRunIsReported`; `interop`: `testMigrationObstacles`, `testCutOver`, the console's purges, `exact_test.go`; `cli`: two tests; `sim`'s devices; `core`'s wills | Stricter | Each demands more, or no longer demands a wrong exit with 0. |
| `interop`: the moves with `--allow-last-attempts`, and `TestLastAttemptsInHandAreMovedAfterTheSourceHasTakenThemBack` | Rightly outdated | They give the route and the flag that the mover now needs, and still count the messages in the queue itself. The old scene runs on RabbitMQ 4. |
| The marks of `auto-delete-exchange-outlives-its-queue` and `dense-nodes-recover-slowly` | As strict; fixed | Both tests are the same but for the mark. The exchange goes only under cluster version 7, and after eight minutes. |
| The mark of `needless-refusals` | As strict; **a rest is not listed as open** | The test is the same, and the refusal after a grant has new ones. A commit is still refused without need if a slow answer meets an election or another deletion. Only [its file](../bugs/needless-refusals.md#limits) says so. |
| The mark of `deleted-administrator-can-waive` | Stricter; **a rest is not listed as open** | The old test sent no waiver, and the new one does. A voter that dies between storing the deletion and hearing of its commit does not know of it. Only [its file](../bugs/deleted-administrator-can-waive.md#limits) says so, and no test plays that. |
| The mark of `killed-mover-drops-a-last-attempt` | Rightly outdated; fixed | The attempt is still spent. But the mover now refuses a queue whose letters would be dropped, and the test checks the refusal and the kept message on both brokers. |
| The mark of `migrate-from-rabbitmq-strips-amqp-1-0` | Rightly outdated; **a rest is not listed as open** | The message is refused, and keeps its subject at the source. The types of IDs and the milliseconds of a creation time are still converted unasked, which the runbook now says. [Its file](../bugs/migrate-from-rabbitmq-strips-amqp-1-0.md#the-second-attempt) also names a race between the two reads. |
| The marks of `forgotten-bindings-drop-publishes`, `mqtt-repeats-after-a-failure`, `publish-follows-its-will`, `reports-that-mislead` and `stalled-devices-hold-up-a-sound-one` moved to other tests | As strict, or rightly outdated; still open | Each old case passes, and each rest has a marked test. The repeat with QoS 2 now needs DUP, as MQTT demands. The known issues had left out two forms that remain: a publish that another queue takes, and a repeat after a change of the metadata's leader. They have both now. |

The mover's preview [was undone after this check](../bugs/migrate-preview-harms-sound-queues.md). The tests that had changed for it have their earlier form again, and its bug has its mark.
