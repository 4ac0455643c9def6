# A queue that is declared later can drop messages under a policy that RabbitMQ would skip

Status: fixed

## How it showed

This is the rest of [a bug that is fixed for existing queues](policy-drops-what-rabbitmq-keeps.md). After the policy `{"ha-mode": "all", "max-length": 1}`, a new quorum queue keeps 1 of 2 messages.
A new classic queue meets the same under `delivery-limit`, if the policy could not be narrowed.

## Cause

The policy is judged only when it is set. No `apply-to` tells a quorum queue from an untyped one, which such a policy must reach.

## Fix

A queue that is declared under cluster version 4 is spared those limits of such a policy that would drop its waiting messages: the expiry, and a TTL or a `drop-head` limit without a dead-letter exchange.
It takes the other keys, and the API shows what it has taken. A policy whose `apply-to` names the queue's type applies whole.

| option | verdict |
|---|---|
| A mark on the policy, by which matching skips it | Not built. Exports would have to keep it, and a skipped queue falls to the next policy, which may drop more |
| Refuse the declare | Not built. An operator's policy would break applications |
| Spare all queues from the upgrade on | Not built. Queues that rely on such a limit would begin to grow |
| A mark on the queue, which takes the limits out | **Chosen.** It never drops more than before |

Such a policy could also [displace one that gives a route](skipped-policy-displaces-a-route.md).

The tools at first [did not know which queues are spared](predictions-miss-spared-queues.md).

## Test

`interop`: `TestALaterQuorumQueueDropsNothingUnderAPolicyThatRabbitMQSkips`. `policy`: `TestAQueueIsSparedOnlyTheLimitsThatWouldDropWhatRabbitMQKeeps`.

## Cost

One bit in a queue's record. An older queue is spared too once it is restored or readmitted. An untyped queue still takes every policy, since its type in RabbitMQ is unknown.
