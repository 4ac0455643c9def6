# A move from RabbitMQ can strip the fields that only AMQP 1.0 has

Status: open

## How it shows

The runbook admits it: a message loses its `subject`, for example. [Between two Drovers](migrate-strips-hidden-headers.md) it is fixed.

The next check showed the same from a Drover at cluster version 3, which does not mark such messages for a mover either.

## Cause

The mover speaks AMQP 0-9-1, and RabbitMQ converts the message for it.

## What is fixed

The mover converts only with `--allow-conversion`, wherever it can tell. Drover marks each such delivery, and the queue stops there.
A queue of RabbitMQ 4, or of a Drover below cluster version 4, fails if its vhost has a client of AMQP 1.0 at either broker when the run starts. `TestRabbitMQ4MovesConvertOnlyWithConsent` shows both.

Every move from such a source also has a note that says what it converts, in the dry run too.

## Why it is open

If no such client is connected then, a converted delivery looks like any other.

| option | verdict |
|---|---|
| Move everything over AMQP 1.0 | Not built. It converts the messages of AMQP 0-9-1 instead, which most users have |
| Preview the whole backlog over AMQP 1.0 | Built, and not kept: see below |
| Preview each window | Built, and undone: see [the second attempt](#the-second-attempt) |
| Ask for consent in every move from RabbitMQ 4 | Not built. Everybody would have to give it, so it would guard nobody |

The first attempt read a queue's whole backlog over AMQP 1.0 before its move, settled nothing, and closed the link. It failed the queue if a message had a subject, a `to`, a group sequence, a reply group or a footer.
On RabbitMQ 4.2 that refused the queue of the test below. But messages of AMQP 0-9-1 then moved as possible repeats, with an added header, in classic, priority and quorum queues (`TestRabbitMQ4AndDroverDeliverTheSameAfterAMove`).
A run could remember which flags were its own, which was not built. After an interruption the whole backlog would still be flagged, since RabbitMQ has no way to clear that.

## The second attempt

[The patch](../migrate-previews-each-window.patch) reads each window twice. A preview over AMQP 1.0 settles nothing. The consumer then takes the messages before the first that would lose a field, and there the queue fails.
A digest of each body ties the two reads together, and `first-acquirer` gives a message its true `redelivered` flag back.

**It lost because RabbitMQ clears `first-acquirer` for every message that was ever dead-lettered.** So [dead letters moved as repeats, and a killed mover reordered them](migrate-preview-harms-sound-queues.md). That harmed users who have never spoken AMQP 1.0.

It had other costs, on RabbitMQ 4.2.5:

- 40,000 messages of 1 kB took 5.3 to 8.3 s, against 2.6 to 3.8 s without it. Those are two runs each of a classic and a quorum queue, on three busy cores.
- A quorum queue's message without a table of headers arrived with an empty one.
- A queue needed `--allow-conversion` under a delivery limit, and at a decimal header or a property that is not UTF-8. Either of those crashes RabbitMQ's session.
- The types of IDs and the milliseconds of a creation time were still converted.
- Every body that is a value or a sequence had the same digest. So such a message still lost its subject if those before it expired between the two reads.

These went wrong on the way, and the patch mends them:

- To release the previewed messages put them at the back of a quorum queue. The end of the link keeps their order.
- Even that puts them behind whatever had gone back earlier. So a preview of a quorum queue reads on to the first message that is new.
- A probe that gave its message back had the same effect. It is now a link without credit.
- After the death of a source node the run ended early, since repeats counted towards its goal.

## Test

`interop`: `TestRabbitMQ4MessageKeepsItsSubjectInAMove` is expected to fail.
