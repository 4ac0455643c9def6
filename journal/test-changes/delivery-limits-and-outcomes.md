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
