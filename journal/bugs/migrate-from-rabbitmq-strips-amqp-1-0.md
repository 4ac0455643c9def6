# A move from RabbitMQ 4 stripped the fields that only AMQP 1.0 has

Status: fixed

## How it showed

The runbook admitted it: a message lost its `subject`, for example, with only a note if no client of AMQP 1.0 was connected. An independent check showed the same from a Drover at cluster version 3. [Between later Drovers](migrate-strips-hidden-headers.md) such a message moves whole.

## Cause

The mover speaks AMQP 0-9-1, and the source converts the message for it without a sign.

## Fix

The mover reads each window from RabbitMQ 4 twice ([preview.go](../../internal/server/migrate/preview.go)). The preview is over AMQP 1.0, and settles nothing. The consumer then takes the messages before the first that has a subject, a `to`, a group sequence, a reply group, an absolute expiry or a footer. There the queue fails.
A digest of each body ties the two reads together. It gives a message its true `redelivered` flag back, and stops the consumer at one that has come forward meanwhile.

Where there can be no preview, the queue needs `--allow-conversion`: under a delivery limit, from an old Drover, and at a message that crashes RabbitMQ's session, as a decimal header or a property that is not UTF-8 does. A classic queue then adds `x-delivery-count` to that window's messages.

| option | verdict |
|---|---|
| Move everything over AMQP 1.0 | Not built. It converts the messages of AMQP 0-9-1 instead, which most users have |
| Preview the whole backlog first | Built earlier. Every message then moved as a possible repeat, and would after any interruption |
| Preview only the first message | Not built. It misses a mixed backlog |
| Ask for consent in every move | Not built. Everybody would give it, so it would guard nobody |
| **Preview each window** | Chosen. An interruption flags no more than it did |

## What went wrong on the way

- To release the previewed messages put them at the back of a quorum queue. The end of the link keeps their order.
- Even that puts them behind whatever had gone back earlier. So a preview of a quorum queue reads on to the first message that is new.
- A probe that gave its message back had the same effect. It is now a link without credit.
- After the death of a source node the run ended early, since repeats counted towards its goal.

## Tests

`interop`: `TestRabbitMQ4MessageKeepsItsSubjectInAMove`, `TestRabbitMQ4MessagesThatHaveGoneBackMoveInOrderAndFlagged` and `TestRabbitMQ4MessageThatHasNoFormInAMQP10MovesWithConsent`. `migrate`: `TestAMessageThatAPreviewLacksIsNotMoved`.

## Cost

- A queue moves at about half the speed, and each worker has a second connection. 40,000 messages of 1 kB took 5.3 to 8.3 s, against 2.6 to 3.8 s with `--allow-conversion`. Those are two runs each of a classic and a quorum queue, on three busy cores.
- **A quorum queue's message without a table of headers arrives with an empty one.** RabbitMQ adds its counter to a second delivery, and neither read shows whether the table was there before. A `modified` outcome adds it too. A third read, ahead of the other two, would show it, and was not built.
- Such a message is refused, and not carried. The types of IDs and the milliseconds of a creation time are still converted.
- A message with such fields passes if it comes forward between the two reads, and has the body of one that was previewed.
- Only RabbitMQ 4.2.5 was tried.
