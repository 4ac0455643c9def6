# Compatibility: what real clients found

The gateway and the broker were written against fakes, with reply texts from memory. `interop/` put
real clients on real clusters, and Debian's RabbitMQ 3.10.8 beside them.

## A wrong guess

We expected the protocol to be where the faults were. It had none that these tests could find. pika,
amqplib, Spring AMQP, Celery and PerfTest went through a drain at the first attempt. All 27 refusals
had RabbitMQ's code and key words. We know that because the same test runs on RabbitMQ (`-rabbitmq URL`).

One case differed. After `basic.recover` with a prefetch of 1, RabbitMQ 3.10 sent the next new message
before the returned one. Drover sends the returned one first, as its second promise requires.
The shared case now leaves no new message waiting.

The faults were at the edges, where no fake reached:

| Symptom | Cause | Found by |
|---|---|---|
| deleting or purging a queue over HTTP was always refused | the node never gave the broker to its HTTP handler | reading the wiring |
| the client's recovery tests failed | they find their connection by `connection_name` in `/api/connections`, and delete it; we had neither | amqp091-go's suite |
| a delete stopped by `if-empty` gave 409 | RabbitMQ says 400 | asking both |

## Dead letters with no route

`x-dead-letter-strategy` was ignored, on the argument that Drover always waits for the target's confirm.
That misses the case with no target: the message was dropped, where RabbitMQ keeps it.

- *Always keep it.* No: many applications name an exchange that nothing is bound to, and their disks would fill.
- *Keep it only with `reject-publish`, as RabbitMQ does.* No: that silently drops what somebody asked to keep.
- *Keep it whenever `at-least-once` is given.* Chosen. The price is that a length limit does not bound them.

Answering "try again" was one line, and would have been a worse bug. A failed round was repeated from
its first failure, so one message without a route would have sent all those behind it again every second,
for ever. The leader now remembers which of the 512 at the front are confirmed, and the pause doubles to 8 s.
Burying out of order would remove the bound of 512, but needs a set in the replicated state and its
snapshot, for a case that is a mistake in the configuration.

## The product's name

Three of amqp091-go's tests return early unless the product is `RabbitMQ`, and leak their connection.
The suite then fails its leak check with every test green. Running each test alone found the three.
Calling ourselves RabbitMQ would pass, but it is not true. They are skipped by name, and our own
tests make their checks.

## How the tests are built

- The applications reach the cluster through a small balancer that follows `/readyz`, as in production.
  So they need no list of nodes, and the test can see that they were on the drained node and have left it.
- Every replicated feature is set going on one cluster, with the leaders on one node, which then leaves.
  A cluster for each feature would be 36 clusters; this is 3, of about 10 s each.
- "A move is no delivery attempt" is checked with a delivery limit of 0, so that a miscount loses the message.
