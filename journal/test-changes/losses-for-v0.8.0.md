# Tests that changed with the attempts at the last losses

| test | change | why |
|---|---|---|
| `broker`: `TestAPublishWhoseRouteMayBeForgottenIsNotConfirmed`, which was expected to fail | It is `TestAPublishWhoseRouteMayBeForgottenIsKept`, and requires the message in the quarantine before its confirm. | [The fix](../bugs/forgotten-bindings-drop-publishes.md) keeps the message, where the test asked for a nack. Its rig also never told a node of the wait. |
| `interop`: `TestAKilledMoverCostsNoLastAttempt`, which was expected to fail | It is `TestAKilledMoverLosesNoLastAttempt`. It requires a refusal without a dead-letter route, and with one the message at the source, in either queue. | [The attempt cannot be spared,](../bugs/killed-mover-drops-a-last-attempt.md) but the message can be kept. |
| `interop`: every other test that gives `--allow-last-attempts` | Its source has a dead-letter route. No check is changed, so a message that is dead-lettered still fails it. | The flag needs that now. |
| `migrate`: `TestAQueueThatWasDeclaredDuringTheRunIsReported` | An auto-delete queue or a stream with a message is pending. | It required [an exit with 0 beside such messages](../bugs/migrate-is-done-beside-queues-that-it-cannot-empty.md). |
| `backup`: `TestAQueueThatWasRecreatedEmptyDoesNotCountAsRestored` | Its queue no longer has the term of a recovery. The checks are the same. | [A restore does not ask for that any more.](../bugs/repeated-restore-skips-a-lossy-queue.md) |
| `interop`: `testMigrationObstacles` | The run exits with 3 for its auto-delete queue. A second run that skips this must exit with 0. | The same exit with 0. |
| `interop`: `TestLastAttemptsInHandAreMovedAfterTheSourceHasTakenThemBack` | Drover's queue has all 220 messages back. A twin has the old scene, with 200, on RabbitMQ 4. | [A crash now wears out only the oldest message,](../bugs/good-jobs-reach-the-quarantine.md) so Drover no longer stands in for RabbitMQ there. |

The tests that had changed for the mover's preview have their earlier form again, since [it was undone](../bugs/migrate-preview-harms-sound-queues.md). Its own tests are in its patch.
