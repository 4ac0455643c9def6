# A policy that RabbitMQ would skip dropped a backlog

Status: fixed

## How it showed

An independent check of the known bugs set `{"max-length": 1, "delivery-limit": 3}` over a classic queue. Drover dropped 9 of 10 messages, and RabbitMQ none.

## Cause

RabbitMQ skips a whole policy for a type that lacks one of its keys. Drover applies it, and only an import of RabbitMQ's export checked for that.

## Fix

A policy that is set by hand, or comes in a hand-written file, is refused if a queue of such a type would drop waiting messages that it now keeps.
If only later classic queues would, its `apply-to` is narrowed, and a header of the answer says so.

| option | verdict |
|---|---|
| Skip as RabbitMQ does | It takes the dead-letter exchange from classic queues that rely on Drover's documented rule |
| Refuse by `apply-to` alone | It refuses the usual policy for quorum queues, which seldom names their type |
| Narrow to `classic_queues` too | An untyped queue counts as a quorum queue here, so the usual `ha-mode` policies would reach no queue |

This does not reach a queue that is declared as a quorum queue after a policy with `ha-mode` or `queue-mode` and a limit, nor a later classic queue if the policy could not be narrowed.
[Those cases are still open](later-queue-takes-a-skipped-policy.md).

## Test

`rabbit`: `TestAPolicyThatIsSetByHandDropsNothingThatRabbitMQKeeps`. `interop`: `TestAPolicyThatRabbitMQWouldSkipDropsNoMessage`.

## Cost

Such a policy reads the whole catalog, and may read back with another `apply-to`.
