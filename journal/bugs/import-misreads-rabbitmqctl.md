# The manual's own import refused every vhost with a limit, and never exited with 0

Status: fixed

## How it showed

An independent check of the operator's runbooks ran `rabbitmqctl export_definitions` on 4.2.5, and got 0 of a vhost's 10 queues. A new broker's file exited with 3, for `amq.rabbitmq.log`.
The new test then showed that 3.10's file lost its operator policies, and that both changed a global parameter. A file without a vhost's description also erased the one that it had.

## Cause

Only the HTTP API's export had been tested. `rabbitmqctl` writes some objects as lists of pairs, lists the broker's own exchanges, and has the bindings of exclusive queues.

## Fix

The import reads pairs, and passes over `amq.rabbitmq.*` and the bindings of queues with generated names. An exclusive queue with a name of its own cannot be told from a misspelling, so its binding is still listed, with a note.

## Test

`interop`: `TestBothExportsOfRabbitMQAreTakenOverWhole`, on RabbitMQ 3.10 and 4.2.

## Cost

None.
