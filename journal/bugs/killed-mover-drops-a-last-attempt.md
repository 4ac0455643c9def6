# With `--allow-last-attempts`, a mover that is killed makes the source drop the messages on their last attempt

Status: open

## How it shows

A queue of RabbitMQ has the argument `x-delivery-limit`, and the operator accepts the risk. The mover is killed while it holds such a message. The source counts that as its last attempt.

## Cause

RabbitMQ counts every delivery that ends without an ack, and an argument cannot be lifted. The other flags that begin with `--allow` accept a drop in the same way.

## Why it is open

A spool on the mover's disk would narrow it, and was not built: a kill between the delivery and the write would still drop the message, and the mover would no longer be free of state. Without the flag, the mover takes nothing from such a queue.

## Test

`interop`: `TestAKilledMoverCostsNoLastAttempt` is expected to fail.
