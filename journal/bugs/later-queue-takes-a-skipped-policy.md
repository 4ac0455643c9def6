# A queue that is declared later can drop messages under a policy that RabbitMQ would skip

Status: open

## How it shows

This is the rest of [a bug that is fixed for existing queues](policy-drops-what-rabbitmq-keeps.md). After the policy `{"ha-mode": "all", "max-length": 1}`, a new quorum queue keeps 1 of 2 messages.
A new classic queue meets the same under `delivery-limit`, if the policy could not be narrowed.

## Cause

The policy is judged only when it is set. No `apply-to` tells a quorum queue from an untyped one, which such a policy must reach.

## Why it is open

It needs a mark on the stored policy, by which matching skips it, and which exports and backups keep. That was not built.

## Test

`interop`: `TestALaterQuorumQueueDropsNothingUnderAPolicyThatRabbitMQSkips` is expected to fail.
