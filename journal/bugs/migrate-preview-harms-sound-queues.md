# The mover's preview reordered dead letters, and failed sound queues

Status: fixed

## How it showed

An independent check of [the preview over AMQP 1.0](migrate-from-rabbitmq-strips-amqp-1-0.md#the-second-attempt) found two bugs, on RabbitMQ 4.2.5. No release has had them.

1. After one queue had rightly failed at a decimal header, the worker's next queue failed with the same error.
2. All of 60,000 dead letters arrived as possible repeats. When the mover was killed in a quorum queue of 10,000, messages 1,024 to 1,279 arrived last. Over a slow link, a queue of 22,000 never moved, since its preview timed out.

## Cause

1. The worker kept the connection that RabbitMQ had closed, and with it the error.
2. RabbitMQ clears `first-acquirer` for any message that was ever dead-lettered. The preview took that for a return, and read on through the whole backlog. A quorum queue then put the killed mover's window behind all of those.

## Fix

The preview is undone, so the bug that it had fixed is open again. The first bug needed one line. For the second there was no sure cure. These options were judged from RabbitMQ's code, and not built:

| option | verdict |
|---|---|
| Tell a return by the annotation `x-delivery-count` | Only quorum queues add it. An application that publishes a delivery again, for a retry, copies it |
| Take every dead letter for a first delivery | A true repeat from a classic queue would lose its flag |
| Take every dead letter for a repeat, but do not read on | All stay flagged, and a backlog that has gone back loses its order |

## Test

`interop`: `TestRabbitMQ4DeadLettersMoveAsFirstDeliveries`. The first bug has no test, since the mover no longer has that connection.
