# One integer from Celery's library stopped a Java consumer for good

Status: fixed

## How it showed

An independent check published a header of 1,800,000,000,000 with py-amqp, which gives it the tag `L`. A worker with RabbitMQ's Java client did 2 of 10 jobs, and lost its connection 20 times in 10 s. RabbitMQ delivers the tag `l`.

## Cause

Drover replaced that tag only for two libraries that it knew to lack it.

## Fix

Every client now gets `l`, but for the mover, which must see the stored bytes, and py-amqp, whose older releases read `l` as unsigned. To find the relatives, we read which tags each library's decoder has:

| library | lacks | gets |
|---|---|---|
| the Java client 5.23, amqplib, amqp091-go 1.11 and 1.17 | `L` | `l` |
| amqp091-go 1.10 | also `u` and `i` | `I` and `l` |
| streadway/amqp 1.1 | also `B` | `s` |
| older releases of py-amqp, by a comment in 5.4.2 | `s`, which they read as a string | `I` |
| pika 1.4 | none | |

Only `L` is replaced for a library that Drover does not know. To widen the others for everybody would change the types that Go and Java applications get back.
So a Go application that replaces its library's version in the client properties still gets `u` and `i`, as it does from RabbitMQ.

## Test

`gateway`: `TestEachLibraryGetsIntegersWithTagsThatItKnows` and `TestOnlyTheLibraryThatWritesTheTagLAndTheMoverAreSentIt`.
