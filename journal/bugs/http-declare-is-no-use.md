# An administrator's declare over HTTP did not count as a use, so the queue expired with its messages.

Status: fixed

## How it showed

Found by an independent tester of clients. A queue with `x-expires` of 3 s was declared again twice a second with `PUT /api/queues`, and was deleted with its ten messages. With any other user, or on RabbitMQ, it stayed.

## Cause

That declare went only to the metadata, and the queue never heard of it.

## Fix

If the queue exists and could end by itself, it is also declared on a channel.

## Test

`interop`: `TestAnAdministratorsDeclareKeepsAQueueFromExpiring`. The tester's scene keeps 30 of 30.

## Cost

That request now needs such a queue's majority, as a declare over AMQP does.

## Attack

By an independent tester, at `f2c8017`. Holds. The finder's scene keeps 30 of 30, and an expiry by policy is put off too. An administrator with no permissions in the vhost can still declare such queues again.
