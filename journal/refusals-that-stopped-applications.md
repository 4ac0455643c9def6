# Declares and deletes that RabbitMQ accepts, and Drover refused

An independent check ran real applications on both brokers, and found five things that got 406 only here.

## A delete with both conditions

aio-pika sends `if-unused` and `if-empty` by default. [An earlier fix](bugs/delete-drops-held-messages.md) had made that pair count unacknowledged messages, for the sake of
`drover queue delete`, and so broke every such client that deletes a queue while it holds a message. One command had two meanings.

| option | why not |
|---|---|
| The gateway asks for the counts, and then seals with `if-unused` alone | It needs no new format, but a message that comes back between the two steps is dropped by a delete that said `if-empty`. |
| The gateway seals strictly, and on "not empty" seals again with `if-empty` alone | A consumer that starts between the two is ended by a delete that said `if-unused`. |
| **A bit on the command** | Chosen. It needs a new format of entry, so it waits for cluster version 3. |

The bit is the first of a general `Options` field, so that later options need no further mark on the verb. HTTP keeps the stricter rule, since the CLI and the console use it.

## A consumer's own timeout

RabbitMQ lets `x-consumer-timeout` on a consumer replace the queue's, in either direction. The queue finds overdue deliveries by looking only at a session's oldest one, which works
only if all have the same timeout. A timeout for each consumer there would have needed a heap, and new formats of command and snapshot.

So the channel enforces it, which also knows best when it handed a delivery over. The queue already spares deliveries that the gateway names, as for consumers without acks, and that covers a longer timeout.
Nothing replicated changed. The price is that the leader probes the gateway four times a second while such a delivery is past the queue's own timeout.
A delivery must be overdue at two checks, 250 ms apart, so that a node which was paused reads its clients' acks first.

## Group sizes

2 becomes 3, and 4 becomes 5, since an even group bears no more failures than the odd one below it. More than 5 becomes 5, which is what placement's arrays hold.
The warning `copies_fewer` counts every queue with fewer copies than it named. That includes an older silent case, five copies on three nodes.
It leaves the health `ok`, because a queue that asks for seven would otherwise keep a cluster degraded for good.

## Three types of exchange

- `x-modulus-hash` is the hash exchange with equal weights. A real modulus would move nearly every key whenever a queue is bound, and could not match RabbitMQ's choice without Erlang's hash and the order of its table.
- `x-local-random` prefers queues with a copy on the publisher's node, and falls back to any. RabbitMQ drops the message then.
  The first design drew a random number in every walk. But a dead letter whose other target is full is routed again and again, and would have reached a new queue each time. So dead letters choose by a hash.
- `x-federation-upstream` was to be a plain fanout. That would let a message circle between two sites that follow each other, so it also reads `x-received-from`, as RabbitMQ does.
