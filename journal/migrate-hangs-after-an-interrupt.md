# `migrate --follow` once did not end after an interrupt

v0.7.0 has this bug. It is mended in part, and has no test of its own.

`TestRabbitMQ4CutOver` moves six queues from three nodes of RabbitMQ 4.2.5, and interrupts the mover. In the CI of `edfd53d7`, on a busy machine, the mover went on printing the same progress for ten minutes, until the test killed it.
It had moved everything but one message, in the queue that had a consumer. So it said nothing wrong, and no message was in its hands by its own count.

The test had passed in the six runs of CI before. The kill left no stacks, so the test now sends `SIGQUIT`.

One of 18 further runs hung in the same way, with stacks. A worker was waiting for the answer to a passive declare, on a connection that was still open, and the library's calls have no deadline. We do not know whether RabbitMQ never answered, or the library lost the answer.

That question now ends its connection after 90 s, and is asked again on a new one. The hang itself was not met again with the fix, and the mover's other calls still have no deadline.
