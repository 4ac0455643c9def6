# Tests that changed when the tools stopped predicting

[The design](../tools-mark-what-they-bring.md) replaces "the message stays at its source" by "the message is in a queue or in the quarantine".

| old test | new test | why |
|---|---|---|
| interop: `TestNothingMovesUnderATTLThatTheSourceHasDropped`, `TestAQueueFailsOnceTheSourceHasDeclaredItWithoutItsTTL`, `TestNothingMovesUnderATTLThatWentJustBeforeItWasTaken` | `TestNothingIsDroppedUnderATTLThatTheSourceHasGivenUp` | The message moves, and the quarantine has it. The moment of the change no longer matters. |
| interop: `TestOnlyWhatCouldExpireWaitsForTheSourcesAPI` | `TestMessagesMoveWhileTheSourcesAPIIsOut` | Nothing waits for that API. |
| interop: `TestAnOldMessageGetsNoTTLByAMoveFromAnOlderSource`, `TestRabbitMQKeepsMessagesThatMayBeOlderThanTheirTTLPolicy` | `TestAnOldMessageFromASourceThatDoesNotShowItsAgeIsKeptInQuarantine`, `TestRabbitMQsMessagesThatAreOlderThanTheirTTLPolicyAreKeptInQuarantine` | They expire into the quarantine. |
| interop: `TestATTLOfTheTargetsOwnNeedsARouteForEveryKey` | `TestATTLOfTheTargetsOwnDropsNoMessageWhoseKeyHasNoRoute` | Each message is found in its queue or in the quarantine. |
| interop: `TestNoMessageIsRefusedForATTLAtTheCostOfAnAttempt`, `TestTheDryRunFailsTheQueuesThatTheMoveFails`, `TestTheMoverKeepsMessagesFromAPolicyThatWasNotTheirs` | the same names | They require each message somewhere, and a note, in place of a refusal. |
| interop: `TestRabbitMQ4IsNotGivenMessagesThatItWouldDrop` | the same | The error no longer names the policy. |
| interop: `TestASkippedQueueKeepsItsBindingAtTheTargetWhileTheMoverRuns`, `TestASkippedVHostWithoutAConnectionLeftDoesNotStopTheMover` | the same, with `--skip` | `--only` no longer declares other queues. |
| interop: `TestAnImportedQueueDropsNothingIntoAMisspeltRoute` | the same | It was expected to fail. The letters now wait, so it makes the route and requires them there. |
| interop: `TestLettersThatAreBroughtToAnotherQuarantineMoveBack` | the same | It looked for a header that no longer exists. |
| migrate: `TestAPolicysTTLHindersAMoveOnlyIfItWouldDropMessages`, `TestNoMessageIsMovedThatANewTTLWouldSendNowhere`, `TestALetterIsNotKeptByAQueueThatMayDropIt`, `TestAQueueFailsIfOnlyTheSourceSparesIt` | `TestAQueueOfRabbitMQThatCanDropTakesNothingWithoutConsent`; broker: `TestTheQuarantineGetsABroughtMessageWhereverItWouldBeDropped` | They tested the analysis. |
| rabbit: `TestTheMoverFailsAQueueWithALimitWhoseDeadLetterPolicyWasLeftOut`, and the calls of `Endangered` in five tests of imports | the same two | The same. What those tests require of an import is unchanged. |
| salvage: `TestAnOlderBrokerIsNotSentAMessageThatANamedQueueCouldExpire`, `TestAnOlderBrokerGivesNoTTLThatCameAfterTheCopy` | `TestABrokerThatCouldDropMessagesIsSentNoneWithoutConsent` | Such a broker now gets no message at all without consent. |
| backup: `TestAQueueStaysStillIfThePolicyThatRoutesItsLettersIsLeftOut`, `TestAQueueStaysStillIfAPolicyFurtherAlongItsRouteIsLeftOut`, `TestNoTTLIsRestoredInTheHopeOfARoute`, `TestAQueueIsNotFilledUnderALimitThatALeftOutPolicyWouldLoosen`, `TestAPolicyWhoseLimitWasOnlyLoweredStopsNoRestore`, `TestARestoreBringsBackNoLimitThatARecoveryHadLifted`, `TestALiftedLimitStaysLiftedIfTheQueueHadNotHeardOfTheRecovery` | `TestARestoreDropsNothingWhateverPoliciesTheClusterHasOrLacks`, `TestARestoredLetterStaysDeadAndKeptInAQueueWithoutItsRoute` | The queue is filled, and under a limit of zero it still has every message. One thing is weaker: a queue no longer waits for a policy that gives its letters' *target* its keys. |
| backup: `TestAQueueStaysStillIfThePolicyThatKeepsItsLettersOrKeysIsLeftOut`, `TestADryRunPredictsARefusalOverAPolicy` | `TestAQueueStaysStillIfThePolicyThatGivesItsKeysIsLeftOut`, and the same | Only keys still hold a queue. |
| backup: `TestARestoreGoesOnFromTheThirdReleasesOnlyIfThatMeantTheSameMessages` | `TestARestoreDoesNotGoOnFromOneThatKeptNoRecord` | A restore that v0.4.0 began is now always listed, and needs `--again`. |
| backup: `TestAFullQueueThatDropsItsHeadIsRestoredWhole` | the same | The restored head that is pushed out is now kept as a letter. |
| broker: `TestALetterIsMovedBackThroughEachQueueThatItDiedIn`, `TestALetterThatDiesAfterTwoMovesBackStillGoesHome`, `TestALetterGoesBackRoundALoopAsOftenAsItWentRound` | `TestOnlyALettersLatestDeathIsUndone` | A second move back is refused, with its reason. The letter stays in its queue. |
| imports: `TestBeforeTheUpgradeIsFinalizedOnlyAccessIsImported` | none | It ran under cluster version 2. |
| policy: `TestAnOlderQueueKeepsItsLettersUnderASkippedPolicy` | the same, under version 5 | It was expected to fail. |
| the simulator's `moveInto` | the same | It sends envelopes, and so begins once the upgrade is finalized. |
| promises: `restore-overflow`, `migrate-no-ttl` | the same | The first requires the jobs in their queue or in the quarantine. The second names the whole vhost, so that its policy is copied. |
| queue: `TestARestoreDropsNothing` | the same | A restored letter now stays a letter, with its mark. The old case remains, for entries without the mark. |
| migrate: `TestNoOtherProtocolsSubscriptionIsMovedOrDeclared` | the same | A queue without a plugin's prefix that a STOMP client reads is now declared, and fails. It is still not emptied. |
| interop: `TestRabbitMQ4MoveOutlivesTheNodeOfItsConsumerAndItsLock` | the same | It killed the node at the mover's fifth reading of policies, which no longer happens, so it killed nothing. A proxy before the target now kills it at the 500th message, which the mover then has in hand. |

The act `migrate-exact` gave `--allow-eviction` for a limit on bytes, and so broke P124. It now requires that this queue is left whole, and moves it with the overflow `reject-publish`, as the refusal advises.
