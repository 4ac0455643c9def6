# An independent check of the tests that the hold, `migrate` and the console replaced

The question for each was whether the behaviour that it guarded is still tested as strictly. The check read the old and the new tests side by side. It wrote neither.

## Imports

[The decision](import-hold.md#tests-replaced) maps old to new. The check also planted ten faults, one at a time, and ran the new scenes:
no Loosening, no Rerouting, unstaged policies, a new queue under the old policies, unordered bindings, no turn-taking, no wait for queues,
dead letters dropped during a hold, dead letters let through a closed exchange, and no refusal between imports of the first release.
The scenes that it ran caught eight. The first and the last needed the tests that are added below.

| old test | verdict |
|---|---|
| `TestAnImportMakesTheRouteOfDeadLettersBeforeWhatNeedsIt` | **Weaker in one scene.** It also held that a policy's alternate exchange is in force before traffic is led to it. Nothing did any more, and [messages were lost](bugs/import-bypasses-an-alternate.md). Two new tests hold it. The other scenes are as strict |
| `TestAnImportThatWasCutOffHoldsUpOthersOnlyForAWhile`, and the refusals in `TestImportsOfDifferentPoliciesDoNotActOnEachOthersLeftovers` and `TestAnImportWhoseInterimPoliciesDoNotFitChangesNothing` | **Weaker.** The reversal is right for new imports. But the metadata must still refuse the first release's commands as that release does, and those refusals had lost their tests. `TestTheFirstReleasesImportsAreRefusedAsItRefusesThem` now has them |
| `TestALimitIsRaisedBeforeLettersAreShedIntoItsQueue` | As strict. But no scene failed when Loosening was taken out, so "letters that turn to a queue whose limit is raised" was added, which does |
| The other tests of order, and those about a TTL | Stricter. They judged the policies between batches. The rig judges each queue's settings after each entry, stops after every command, and restores a snapshot |
| `TestAQueueIsOnlyEverUnderItsOldPolicyOrItsFinalOne`, `TestAnImportThatStopsWithALimitLiftedLeavesASign`, `TestAQueueHasNoLimitAndLosesNoRouteUnlessTheFileMeansIt` | As strict. The 1,600 seeds draw other files than the 1,900 did, from the keys of all three. The rig takes its final state from an undisturbed run, and `meant` checks that independently |
| `TestAnImportSetsNoLimitWhileASafeguardIsUnconfirmed`, `TestANewRetryQueueIsBoundAfterTheRouteOfItsLetters` | Stricter. Their successors run a cluster and count messages |
| `TestARestoreLetsNoPublisherInBeforeItsBindingsExist` | As strict. An exchange may now exist without its bindings, but only closed |
| The two about a full catalog, the one about a name that is not UTF-8, and the one about another file | As strict |
| `TestAMarkerKeepsNoOtherFileOut` | Reversed rightly. A stopped import now has staged policies that another file would mix with |
| `TestAMarkerOutranksNothing`, `TestAnEarlyPolicyThatIsLeftOutLosesItsTTL`, `TestAnImportSaysThatAPolicyWhichIsLeftOutWasSetWithoutItsLimits`, `TestAnImportSetsThePoliciesThatOutrankOthersFirst`, `TestAnImportWithdrawsItsInterimPoliciesAndAnExportOmitsThem` | Rightly gone. The rig holds that the policies are all old or all new |
| `TestAPolicyCommandSaysThatAnImportsInterimPoliciesOutrankIt`, `TestNobodyMaySetAnInterimPolicy`, `TestAnImportIntoOneVHostLeavesOutTheOthersItems` | The same assertions, with a new text, name or field |
| The upgrade tests in `test/runbooks` | They accept either a whole import or the refusal that names `finalize`. So they do not require that refusal. `TestBeforeTheUpgradeIsFinalizedOnlyAccessIsImported` does |

## `migrate`

| test | verdict |
|---|---|
| `TestRepeatsDoNotPushMessagesOutOfAQueueWhoseConsumerHasStalled` | Stricter: it must pass, and with exit code 1 |
| `TestRepeatsDoNotPushMessagesOutOfAQueueAtItsLimit` | Stricter: the same messages, now consumed beside the mover |
| `TestTheMoverDoesNotWearOutAMessageThatItCannotRead` | As strict, with another cause. The deep header is now among those that must move byte for byte |
| `TestRabbitMQKeepsAQuorumQueueThatExpiresWhileTheMoverRuns` | Stricter: 0 deliveries in place of 1 |
| `TestMigrateWithRabbitMQ`, `TestMigrateBetweenDrovers` | Split, and every scene is still played |
| `randomCommand` and `randomOp` in `queue` | They draw the new terms too, so each seed plays other commands. The assertions are the same |

## The console

`TestLettersThatAMoveBackLeavesDoNotTimeOut` and the scene in `TestDailyWork` now send `pass_others`, which is the old behaviour. Their assertions are the same. As strict.
