# `migrate --follow` once did not end after an interrupt

This is open, and its cause is unknown. It has no test that is expected to fail, since nobody can make it happen.

`TestRabbitMQ4CutOver` moves six queues from three nodes of RabbitMQ 4.2.5, and interrupts the mover. In the CI of `edfd53d7`, on a busy machine, the mover went on printing the same progress for ten minutes, until the test killed it.
It had moved everything but one message, in the queue that had a consumer. So it said nothing wrong, and no message was in its hands by its own count.

The test had passed in the six runs of CI before. The kill left no stacks, so the test now sends `SIGQUIT`.

After an interrupt the mover proves its counts, without a deadline of its own. Its AMQP calls have none either, so an answer that RabbitMQ never sends would look like this. That is a guess, and we changed nothing on it.
