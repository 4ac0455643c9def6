# Tests that changed with delivery limits and the outcomes of AMQP 1.0

## [A delivery limit never drops](../a-delivery-limit-never-drops.md)

| old | new | why |
|---|---|---|
| `TestABadJobIsDroppedIfItsWorkerNacksItAndGoesOn` | `TestABadJobIsQuarantinedIfItsWorkerNacksItAndGoesOn` | It required the drop. The scene is the same, and the job must now be in the quarantine. |
| `TestOnlyAJobWhoseWorkersGaveItBackEachTimeIsDropped` | `TestOnlyAJobThatIsRejectedIsDropped` | The same. |
| The act `worn-out-kept` | the same | The same: all three jobs must be in the quarantine. |
| `TestALostPermissionChargesNothingHoweverLongItLasts`, which was expected to fail | `TestALostPermissionChargesNothingForFiveMinutesAndDropsNothingAfterThem` | **It is less strict about attempts,** as P194 now is. It requires that the job is kept. |
| `TestARequeueInDoubtStillPausesForItsRetry` | `TestARequeueAfterACancelStillPausesForItsRetry` | Only the name changed. |
| `TestVersion3KnowsNoRequeueInDoubt` | `TestADeliveryLimitDropsNothingBeforeFinalizing` | No node serves version 3. |
| `queue/requeues_test.go` | `queue/replay_test.go` | Only the file's name changed. |

## [A written outcome counts as told](../a-written-outcome-counts-as-told.md)

The old tests of `broker/lostresult_test.go` had one kind of client, which sends unsettled and ignores outcomes. **What that client keeps is no longer tested, since it is no longer kept.** The same scenes are now required of Qpid JMS.

| old | new | why |
|---|---|---|
| `TestAnAckThatArrivedBeforeItsResultWasRejectedIsUndone`, `TestAnAckThatCrossesItsResultsRejectionLosesNoJob`, `TestAnAckLongAfterItsResultsRejectionLosesNoJob`, `TestALateAckRepeatsAJobThatAnEarlierResultMayHaveFinished`, `TestAResultThatIsAlwaysRefusedRepeatsOnlyTheJobsThatCanBeItsOwn` | `TestAJMSSessionThatSeesNoOutcomesRepeatsExactlyTheBatchesOfRefusedResults`, `TestAJMSSessionKeepsAJobWhoseResultIsRefusedByItsOwnQueue`, `TestASenderThatSettlesLosesNoJobWhoseResultWasRefused` | Stricter for JMS and for settled messages. Dropped for other clients. |
| `TestAWorkerThatAcceptsOnlyJobsWithASavedResultHasNoneQuarantined`, `TestAFinishedJobIsNotSetAsideHoweverLongAnotherResultIsRefused`, `TestAWorkerThatWaitsForRejectionsSoonGetsThemAtOnceAndMayAck`, `TestARefusedResultSparesLaterJobsThatHaveSeveralResults` | `TestEveryAckCountsOnceTheRefusalsBeforeItAreWritten`, `TestEveryAckOfAJMSSessionThatWaitsForItsOutcomesCounts` | Stricter: no job is repeated or quarantined, in any sequence. |
| `TestARejectionUndoesNoAckOfAJobThatCameAfterItsMessage` | `TestAJMSSessionsRefusedResultUndoesNoAckOfAJobThatCameAfterIt` | Only JMS has acks undone. |
| `TestAJobWhoseResultIsAlwaysRefusedIsSetAsideInTheEnd` | `TestADeliveryLimitRemovesAJobWhoseHiddenResultIsAlwaysRefused` | It now takes a delivery limit, as over AMQP 0-9-1. |
| `TestAJobThatIsSetAsideDoesNotComeAgainUntilItIsMovedBack`, `TestNoLaterMessageOfItsQueueIsAcceptedBeforeAWithheldRejection`, `TestALateAckCountsBeforeVersionFour` | none | Nothing is set aside or withheld. |
| `TestAnAckAfterAResultWithoutARouteLosesNoJob`, `TestAJobIsKeptIfOnlyOneOfItsTwoResultsIsSaved`, `TestAnotherJobsResultDoesNotLoseOneWhoseResultWasRejected`, `TestAnotherJobsReturnDoesNotLoseOneWhoseResultWasRejected` | none | They were expected to fail, and their losses are now the client's contract. |
| P206 and its act `rejected-result` | P206 and `rejected-beside` | The same scene, with the opposite promise. |

## [Every commit waits for its acks](../jobs-that-come-again.md)

| old | new | why |
|---|---|---|
| `TestConsumersOfEveryKindOutlastPausesAndOneWayCuts`, a fault test | the same, with the same seeds, faults and workload | It required `tx.commit-ok` for acks that the queue had ignored. **A transactional consumer may now be refused a commit,** only with the two errors for that and only after a fence, and then opens another channel. It is stricter in that no job may come to it after `tx.commit-ok`. Other consumers still may not fail. |
| `TestACommitsAcksWaitForPublishesFromBeforeTheTransactions` | the same | It required the answer before the ack could count, and now requires it after. |
