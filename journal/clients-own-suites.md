# Logins, and what other clients' own tests still found

**The problem.** An independent check listed what still differed from RabbitMQ: no login by certificate, a slow passive declare, details of prefetch,
topic permissions and `x-death`, and some tests of other clients. It did not name those tests, so we ran the suites that can be had from package
registries against RabbitMQ 4.0.5 and three Drover nodes. They are not the same eight suites, and their counts cannot be compared with that check's.

| suite | tests | failed only on Drover: before | after |
|---|---|---|---|
| Java client 5.0.0, without the classes that restart the broker | 325 | 4 | 3 |
| pika 1.3.2; aio-pika 10.2; py-amqp 5.4 | 362; 680; 12 | 0 | |
| aiormq 7.2, without TLS | 228 | 2 | not run again |
| amqplib 0.10.4 | 71 | 1 | 1 |
| Kombu 5.7 | 51 | 5 | 4 |
| AMQPStorm 3.1, with its management client | 118 | 2 | 0 |
| rabbit-hole 3.5, on Drover alone | 174 | 20 | 18 |

Mended: an ack in a transaction made room under a global prefetch before its commit; a client of another protocol waited a second for the end of the
stream; a delete's own consumer was cancelled before the delete was answered; the API lacked `users/bulk-delete`, `contexts`, and samples in lists of queues.
Two tests that the first run skipped, or that RabbitMQ 4 fails too, showed the differences in topic permissions and in `x-death`. Both are mended.

| still fails | why it stays |
|---|---|
| A `no-ack` consumer is not held back by a global prefetch | AMQP says that it is not. Every count of Celery's is global here, so it would hold back consumers that RabbitMQ does not. |
| A handshake frame of over 4 KiB is accepted | The bound is 8 KiB, as RabbitMQ's documentation gives it from 4.1 on. |
| A consumer that is cancelled just after a publish may not get that message (about half of the runs) | Deliveries stop at once, so that a queue without a majority cannot hold the channel. The message goes to the next consumer. |
| Channel 65535 is refused under a `channel_max` of 2047 | RabbitMQ counts channels and ignores their numbers. The bound on numbers also bounds the unfinished messages that a reader holds. |
| aiormq's close with an error of its own, once | Not traced. |
| The product is not named RabbitMQ | `--product-name` changes it. |
| Four of Kombu's | They need priorities. |
| Eighteen of rabbit-hole's | Sixteen need federation or shovels. Two expect RabbitMQ's own deprecated features and internal parameters. |

## A wrong guess: Celery was done

Celery had been tested through a drain, and did not stall. When its node was killed it stalled for a minute, and then exited. Its mailbox is a non-durable
queue, whose one copy was on that node. The declare succeeded with the counts last reported, and the consume waited until the node was given up.

| option | why not |
|---|---|
| Delete such queues 10 s after their node goes down, as exclusive ones are | The worker would still declare the old queue, and get 404 from its consume. And a queue that nobody needs meanwhile would no longer outlive a restart. |
| Let the metadata replace it in `DeclareQueue` | It changes the state machine, and a repeated declare does not reach the metadata. |
| **A declare that finds the queue silent deletes it, if the metadata says that its node is down** | It costs the worker about 3 s. |

## Times

`compare/everyday` had set three Drover nodes beside one RabbitMQ node. These are with three of each, as Drover's time over RabbitMQ's, in four runs.
The machine's load was 70 to 140 on 32 cores, so they are rough.

| | a client on the first node | on the second |
|---|---|---|
| RPC over exclusive queues | 0.47 to 0.72 | 0.53 to 0.85 |
| RPC with direct reply-to | 0.34 to 0.44 | 0.38 to 0.45 |
| passive declare of a temporary queue, or of an exchange | 0.43 to 0.55 | 0.41 to 0.53 |
| passive declare of a replicated queue, which the first node leads | **1.25 to 2.2** | 1.0 to 1.5 |
| an exclusive queue is declared, used once and deleted | 1.1 to 1.5 | 0.68 to 0.78 |

**The passive declare still misses 1.5 on the leader's node.** RabbitMQ answers there from memory, and we first ask both followers. A lease, or asking
only a majority, would change what makes that read safe: see [everyday-requests](everyday-requests.md).

**A new temporary queue still waits for the disk.** With 100 ms added to each sync, its declare took one sync, its first consume five, its first message one, and its delete two.
The declare is an entry of the metadata. The next six seem to be the founding and first election of its Raft group, which is not volatile until its settings have been applied.
On a slow disk that would be felt. To found such a group as its own leader would save most of them, and is a change to `multiraft`.

## Logins

- A certificate's name is spelled as RabbitMQ spells it. Go's `Subject.String` orders and escapes differently, and its `CommonName` is only the last of several.
- EXTERNAL needs `--cert-login` as well as `--tls-client-ca`. Otherwise an authority that was meant only to admit connections could sign for the administrator.
- RabbitMQ's ANONYMOUS is configured with a user and that user's password. Ours takes only the user: whoever can set a node's flags has its secret anyway.
