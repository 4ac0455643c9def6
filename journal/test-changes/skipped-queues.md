# Tests that changed with the mover's exit codes

[Two independent readers](review-after-births.md) have checked these.

| test | change | why it is as strict |
|---|---|---|
| `interop`: `TestAMoveIsNotDoneWhileAClosedQueueOwesLetters` | Its last run skipped the closed queue, and expected exit code 0. It now expects 3 there, and a further run that skips the letters' target too expects 0. | The old line asserted [the bug](../bugs/migrate-strands-a-skipped-queues-letters.md): two letters were still to reach a moved queue at the source. The further run shows what it was for, that `--skip` matches a closed queue by its first name. |
| `interop`: `TestRabbitMQ4DefaultsAreCarriedOver`, `TestRabbitMQ4QueueWithADeliveryLimitIsNotWornOut` | The dry run must now fail an empty queue with a delivery limit, where it had to pass it. | They asserted [the other bug](../bugs/dry-run-passes-an-empty-queue.md). What they expect of the real runs is unchanged. |
| `interop`: `TestMigratingPrioritiesAndDelays` | It expects exit code 3, and not 0, while a delayed message waits at the source. | That message will reach a moved queue there in an hour, so the move is not done. All else that it requires is unchanged. |
| `test/layout`: the check that the known issues list every open bug | It reads the page up to "Limits of the design", and no longer up to the first heading. | The bugs are now in two tables, each under a heading. The same text is read. |
