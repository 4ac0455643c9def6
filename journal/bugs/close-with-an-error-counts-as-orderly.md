# A client that closed with an error counted as having left in order

Status: fixed

## How it showed

In an independent check of applications, Qpid Proton gave up after its idle timeout, and its `close` arrived after the cut. Its auto-delete queue dropped 20 of 20 accepted jobs.

## Cause

The gateway threw the error of a `close`, an `end` or a `detach` away, and never read the code of a close of AMQP 0-9-1. A channel that the gateway itself had failed also reached the broker as an orderly close. A later check showed that with a result over the size limit, and with a worker that died during a request.

## Fix

All of those are failures. The code zero is not, since pika and py-amqp close in order with it. RabbitMQ's Java client closes the channel of a consumer that has thrown with the code 200, and is known by its text.

## Test

`gateway`: `TestAnEndWithAnErrorIsAFailureInAMQP10` and `TestACloseWithAnErrorIsAFailureInAMQP091`.

## Cost

None is known. A library that cancels its consumers before it closes with an error has ended its queue in order by then, so only the jobs that it holds are kept.
