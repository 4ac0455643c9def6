# `migrate` changed messages' properties, and the order of a quorum queue's backlog.

Status: fixed

## How it showed

Independent checks found that the priorities 3, 2, 1, 0 arrived as 0, 3, 2, 1, and that a backlog which RabbitMQ 4.2 delivered as 1 to 8 was delivered as 4 8 3 7 2 6 1 5.
The cluster ID and empty strings were dropped, and a message without headers gained an empty table.

## Cause

There were two. The client library decodes properties into a struct, in which zero means absent. And Drover's quorum queues rank strictly by priority, as RabbitMQ 4.3 does, while 3.x ignores priorities there and 4.0 to 4.2 have two classes.

## Properties

| option | result |
|---|---|
| A client of our own, on the broker's codec | It would repeat the library's handshake, heartbeats, channels and confirms. |
| Patch single properties under the library | `republish` did that for the priority 0. It does not restore a table's order, or types that the library cannot read. |
| **Hide the properties from the library** | `amqp/verbatim` rewrites header frames between the library and the socket. `republish` now uses it too. |

The mover no longer parses a table except to add or remove its own fields, so the field type `L` and deep tables no longer fail a queue.
It removes `x-delivery-count` and `x-acquired-count` only where the source has added them: on a redelivery from a queue that counts, or as a zero.

## Order

The dry run cannot see a backlog's priorities without consuming it. Asking for consent would thus mean asking it for every quorum queue. So towards Drover the mover keeps the order, by giving all moved messages one rank.

| the rank | what happens to a message that is published at the target later |
|---|---|
| that of a message without a priority | If the application always sets the priority 5, each new message passes the whole backlog. |
| that of the first message | It can differ between two runs, which reorders a resumed move. |
| **the highest** | It waits for the backlog even if it is urgent, but never passes an older one. The dry run says so. |

RabbitMQ cannot be told a rank. Towards it the mover stops at the first message whose priority the target would treat otherwise, unless `--allow-reordering` is given.
The rule looks at single messages and not at differences between them, since a second run would not remember the first.

## Test

`interop`: `TestRabbitMQ4AndDroverDeliverTheSameAfterAMove`, the same for RabbitMQ 3, and `TestAMovedQueueDeliversTheSameBytesInTheSameOrder`. Each fills twin queues, moves one, and compares the bytes that both brokers deliver.
`TestRabbitMQ4IsNotSentWhatWouldEvictOrChangeTheOrder` has the way back.

`TestTheMoverDoesNotWearOutAMessageThatItCannotRead` used a deep table, which now moves. It uses a proxy that breaks the connection at every delivery instead, with the same assertions.

## Cost

One more copy of each published frame in the mover.

## Attack

In [the same runs under kills](migrate-repeats-evict-beside-a-consumer.md#attack), a quorum queue, a classic queue and a priority queue had random priorities from 0 to 9. Each queue was compared with a twin that was consumed at the source.
No message was out of place, and none differed in its body, priority, expiration or decoded headers. The stop before a reordering [could drop messages](migrate-spends-the-last-attempt.md), which is mended.
