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
| Read each message over both protocols | Built, and not kept: see below |
| Ask for consent in every move from RabbitMQ 4 | Not built. Everybody would have to give it, so it would guard nobody |

The attempt read a queue's whole backlog over AMQP 1.0 before its move, settled nothing, and closed the link. It failed the queue if a message had a subject, a `to`, a group sequence, a reply group or a footer.
On RabbitMQ 4.2 that refused the queue of the test below. But messages of AMQP 0-9-1 then moved as possible repeats, with an added header, in classic, priority and quorum queues (`TestRabbitMQ4AndDroverDeliverTheSameAfterAMove`).
A run could remember which flags were its own, which was not built. After an interruption the whole backlog would still be flagged, since RabbitMQ has no way to clear that.

## Test

`interop`: `TestRabbitMQ4MessageKeepsItsSubjectInAMove` is expected to fail.
