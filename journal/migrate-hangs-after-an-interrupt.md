# `migrate --follow` once did not end after an interrupt

v0.7.0 has this bug. [Every call now has a deadline](bugs/migrate-waits-for-ever.md), but why the answer never came is not known.

`TestRabbitMQ4CutOver` moves six queues from three nodes of RabbitMQ 4.2.5, and interrupts the mover. In the CI of `edfd53d7`, on a busy machine, the mover went on printing the same progress for ten minutes, until the test killed it.
It had moved everything but one message, in the queue that had a consumer. So it said nothing wrong, and no message was in its hands by its own count.

The test had passed in the six runs of CI before. The kill left no stacks, so the test now sends `SIGQUIT`.

One of 18 further runs hung in the same way, with stacks. A worker was waiting for the answer to a passive declare, on a connection that was still open, and the library's calls have no deadline. We do not know whether RabbitMQ never answered, or the library lost the answer.

At first only that question got a deadline of 90 s, and was asked again on a new connection.

## The search for its cause

We built a mover that kept the last 25 methods of each connection as they passed the socket, and would write them down with all stacks after 12 s without an answer. That would have told a silent broker from a lost answer.
It ran the test 12 times, and 52 cut-overs of 24 queues under a steady flow, on four overloaded cores. No call went unanswered.

By reading, we found no way for the library to lose an answer. A link has one caller at a time, and a channel's number is used again only after 2,046 others. The library's reader would stop for good at an answer that nobody awaits, or at more returns than a window, and we saw no way to either.
So a lost answer is now survived, and not explained.
