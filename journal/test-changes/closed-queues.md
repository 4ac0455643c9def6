# Tests that changed with [closed queues](../closed-queues.md)

## Fault tests

| old | new | why |
|---|---|---|
| `sim`: `TestLifetimes` | the same, and `TestEndings` | It required order between the dead letters of two queues of one name, which held only because the delete waited for them. Its script now waits for the seal, so every check stands. `TestEndings` does not wait, and checks for loss. |
| `sim`'s audit of bodies | the same | It looked for a queue's messages only under its name. It now also looks in the closed queues that had that name. Every storm also requires that none is left at rest. |
| `sim`: `TestAQueueWhoseLettersFindNoRoomCanBeDeleted` | the same | It required that a delete drops waiting letters, which was the loss. It now requires that of the second delete, on the same full disks and in the same time. |
| `sim`'s upgrades | two more workloads | So every seed takes another course. |
| `core`: `TestACopyThatWasGivenUpDoesNotDeleteTheRecoveredQueue`, `TestACopyThatAWaiverGaveUpDoesNotEndTheLivingQueue` | the same | Their last step deletes a queue whose messages a consumer holds, and waits for its copies to go. That delete now erases. |
| `core`: `TestAWorkerThatReturnsToAQueueThatWaitsForItsLettersGetsItsJobs`, which was expected to fail | `TestAWorkerThatReturnsWhileItsFormerQueuesLettersWaitGetsItsJobs` | The queue has gone, so the worker declares it before the jobs are sent. |

## Kept for cluster version 4

These check the former rules, and are unchanged but for their rig.

| old | now | under version 5 |
|---|---|---|
| `broker`: `orphans_test.go`, `remains_test.go`, `uncommitted_test.go`, and ten of `atomic_deleted_test.go` | `fourth_*_test.go` | `TestADeletedQueuesJobOrItsResultIsKept` and the three after it |
| `broker`: seven tests of deletes that wait and of abandoned queues | `fourth_ending_test.go` | `TestAnEndFreesTheNameAtOnceAndDropsNoLetter`, `TestARejectThatWaitsMakesItsLetterAfterADelete` |
| `core`: two of `lingering_test.go`, the takeover of an exclusive queue, and half of `TestAQueueStaysUnattendedUntilItEnds` | `fourth_ending_test.go` | `TestLaterJobsGoToTheAlternateWhileADeadWorkersLettersWait` |

## Others

| old | new | why |
|---|---|---|
| `broker`: `TestAnUnconfirmedPublishThatIsInDoubtFailsOnlyIfItsQueueWasMadeAgain` | `TestAnUnconfirmedPublishThatIsInDoubtFollowsItsNameFlagged` | It is routed again. |
| `broker`: `TestAHashExchangeConfirmsNothingIntoADeletedQueue`, `TestASubscriberThatLeavesDoesNotCloseAChannelThatOnlyPublishes` | the same | They expected a nack or a drop, and now require that the message arrives. |
| `broker`: `TestBindingToASealedQueue` | the same | Likewise. |
| `broker`: three that were expected to fail, in `open_remains_test.go` and `exactlimit_test.go` | `TestADeletedQueuesJobOrItsResultIsKept`, `TestACommitWithADeletedSourceIsRefusedWholeAndItsJobsAreKept` | They looked for the result in the quarantine, where the job now goes. |
| `TestALengthLimitIsExactForARestore` and `TestASilentSubscribersLengthLimitIsExact`, which were expected to fail | none | **The behaviour stays, and P20 is reworded.** Other tests require it. |

## Promises

| row | old | new | why |
|---|---|---|---|
| P195, P210 | A full queue takes the results of a deleted queue's job. | The commit is refused, and the job is kept. | The old wording broke P20. Their acts now require the job in the quarantine, and the limit unbroken. |
| P20 | A limit with `reject-publish` is exact. | for publishes, but for broadcasts to a silent node's subscriber | **It says less.** A restore and those broadcasts have always passed it. |
| P207 | None is nacked before the queue's end. | None is nacked. | That is its first wording. The act `endings` publishes through ends. |

The tests that were kept for cluster version 4 went with its rules, and so did the case of a delete in `TestADiskThatStandsStillDoesNotEndTheWaitForDeadLetters`. `TestAClosedQueueWaitsForItsDiskToReadWhatALimitHasTaken` takes its place.
