# CI failed now and then, because a queue of RabbitMQ was empty after `TestMigrateWithRabbitMQ` had killed it.

Status: fixed

## How it showed

One quorum queue of RabbitMQ had no messages after the restart, and as a target it confirmed no more. In the run that we traced, the kill came 1.1 s after the mover's start.
RabbitMQ had confirmed 688 messages for `q0004`, and then had none. Its other three quorum queues had all of theirs.

## Cause

RabbitMQ answers the declare of a quorum queue before it has saved the queue's name. A kill within about 0.7 s loses the queue that was declared last.
Neither Drover nor the mover is needed for that. With RabbitMQ 3.10.8 alone, we declared four queues, had two messages confirmed in each, and killed it: the last queue was empty in 7 of 7 runs.
The test required of RabbitMQ what RabbitMQ does not give. A busy machine hides the failure, since the kill then comes later.

## Fix

Once the queues are declared, the test has RabbitMQ save its tables. With that step, RabbitMQ alone lost nothing in 6 runs.
The test still kills RabbitMQ while messages move, and still accounts for every message. See [test-changes.md](../test-changes.md).

The mover had [a fault of its own](migrate-believes-empty.md) after such a restart.

## Test

`TestMigrateWithRabbitMQ`.

## Cost

A second or two in each of the scenes that kill RabbitMQ.
