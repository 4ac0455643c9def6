# After a node's death, a delete with `if-empty` destroyed messages that no client had been sent

Status: fixed

## How it showed

An independent check of clients' records found it. A queue had two workers, and the node of one was killed. Then 100 messages were confirmed, and a delete with `if-empty` succeeded. The live worker got 50 of them.
A purge at that moment answered 0, and the other 50 arrived seconds after it.

## Cause

The delete's claim fenced the dead node, and the same entry assigned its messages to the other worker. The leader sends such messages only when the dead node's lease has ended.
The seal counted only ready messages, and took every assigned one to be in a client's hands. The same went for a message that was being read from disk, or that waited in a gateway for a channel's prefetch or a full socket.

## Fix

A delivery is [in transit](../../internal/queue/transit.go) until its gateway has said that it was written to the client. Gateways say so in the answers that a claim already waits for, and the leader logs that ahead of the seal.
While anything is in transit, a seal with `if-empty` asks again, and is refused after 6 s. A purge waits as long, but only for what a fence has held up, and then goes ahead. This needs cluster version 4.

| option | why not |
|---|---|
| Count every unacknowledged message | RabbitMQ's `if-empty` ignores what a client holds, and applications count on that. |
| Count only the messages that wait for a lease | It leaves the other ways in which a message is assigned and not sent. |
| The leader holds the seal back, and logs nothing | An entry that is still in flight can assign more before the seal applies. |
| A purge drops what is in transit | A new leader cannot tell what the old one has sent, so it would drop messages that a client may give back. |

## Test

`queuehost`: `TestAQueueIsNotEmptyWhileADeadWorkersMessagesAreOnTheirWayToAnother`, `TestNoMessageOfADeadWorkerArrivesAfterAPurge` and `TestAQueueIsEmptyOnlyOnceItsDeliveriesHaveBeenWritten`.

## Cost

Just after a consumer's node has failed, such a delete or a purge takes up to 6 s. A queue whose consumer has stopped reading is not empty. Entries, snapshots and gateways' requests each have one more field.
