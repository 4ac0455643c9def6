# Tests that changed with the attempts at the last losses

| test | change | why |
|---|---|---|
| `broker`: `TestAPublishWhoseRouteMayBeForgottenIsNotConfirmed`, which was expected to fail | It is `TestAPublishWhoseRouteMayBeForgottenIsKept`, and requires the message in the quarantine before its confirm. | [The fix](../bugs/forgotten-bindings-drop-publishes.md) keeps the message, where the test asked for a nack. Its rig also never told a node of the wait. |
| `interop`: `TestAKilledMoverCostsNoLastAttempt`, which was expected to fail | It is `TestAKilledMoverLosesNoLastAttempt`. It requires a refusal without a dead-letter route, and with one the message at the source, in either queue. | [The attempt cannot be spared,](../bugs/killed-mover-drops-a-last-attempt.md) but the message can be kept. |
| `interop`: every other test that gives `--allow-last-attempts` | Its source has a dead-letter route. No check is changed, so a message that is dead-lettered still fails it. | The flag needs that now. |
| `migrate`: `TestAQueueThatWasDeclaredDuringTheRunIsReported` | An auto-delete queue or a stream with a message is pending. | It required [an exit with 0 beside such messages](../bugs/migrate-is-done-beside-queues-that-it-cannot-empty.md). |
| `backup`: `TestAQueueThatWasRecreatedEmptyDoesNotCountAsRestored` | Its queue no longer has the term of a recovery. The checks are the same. | [A restore does not ask for that any more.](../bugs/repeated-restore-skips-a-lossy-queue.md) |
| `interop`: `testMigrationObstacles` | The run exits with 3 for its auto-delete queue. A second run that skips this must exit with 0. | The same exit with 0. |
| `interop`: `TestRabbitMQ4MessageKeepsItsSubjectInAMove`, which was expected to fail | It requires that the queue stops at that message, which keeps its subject at the source, and that the 602 before it move unflagged. | [The fix](../bugs/migrate-from-rabbitmq-strips-amqp-1-0.md) refuses the message, where the test asked for it at the target. |
| `interop`: the tests that move from a Drover at version 3, or with `--allow-last-attempts` | The mover also gets `--allow-conversion`. | It cannot preview those, and now refuses without the flag. |
| `interop`: `testCutOver` | It also checks the count of possible repeats. | The account has that field now. |
| `interop`: `TestRabbitMQ4AndDroverDeliverTheSameAfterAMove` | It gives `--allow-conversion`, and is otherwise the same. A twin without the flag expects an empty table where a quorum queue's message had none. | **That twin is less strict.** It is [a cost of the preview](../bugs/migrate-from-rabbitmq-strips-amqp-1-0.md#cost). |
| `interop`: `TestLastAttemptsInHandAreMovedAfterTheSourceHasTakenThemBack` | Drover's queue has all 220 messages back. A twin has the old scene, with 200, on RabbitMQ 4. | [A crash now wears out only the oldest message,](../bugs/good-jobs-reach-the-quarantine.md) so Drover no longer stands in for RabbitMQ there. |
