# `drover migrate` dropped confirmed messages under a policy that RabbitMQ had not applied to their queue

Status: fixed

## How it showed

Found by an independent tester of clients and migration. A quorum queue in RabbitMQ 3.10.8 held 100 messages, and matched a policy with `ha-mode` and `max-length` 10.
The mover reported success, and 90 messages were gone. Three other pairs of keys lost 90 or 100. Now all arrive, and the policies are listed as left out.
The tester then found a second trigger. Of two policies with the same priority RabbitMQ applies either, and Drover the first by name. Four queues of eight lost 90 of 100.

## Cause

RabbitMQ does not apply a policy at all to a queue whose type lacks one of its keys. Drover ignores such keys, and applies the rest.
The check for [misplaced policies](import-misplaces-policies.md) worked out the source's policies by Drover's rule.

## Fix

For a file that RabbitMQ wrote, that check uses RabbitMQ's rule ([rabbit/applicable.go](../../internal/server/admin/imports/applicable.go)). So the import leaves such a policy out, and the mover fails the queue if the target has it anyway.
That also holds for a policy that drops nothing itself, but would displace one with a dead-letter exchange or an overflow.
The mover also fails a queue that has a TTL or a limit among its arguments, if the target lacks the policy that gives it one of those two.
A tie counts in the same way, if the choice could cost messages. That also holds when RabbitMQ is the target.

The keys are those that RabbitMQ 3.10.8 reports, and those in the sources of some later releases. `message-ttl` is added for quorum queues before 3.10, which had no TTL. Only 3.10.8 was run.

The lists were later compared with `unsupported_policies` in seven snapshots of RabbitMQ's source for classic queues, and in two for quorum queues. Those name no release, but by their features they span 3.9 to 4.3.
Every key in them that Drover accepts is on our lists. `queue-leader-locator` leaves the classic list in the first snapshot that has the feature flag of 4.0, as we had assumed.
`max-in-memory-*` and `target-group-size` join it later than we assume: a snapshot from about 3.12 lacks them, and those from about 3.13 have them. That error can only leave out a policy needlessly, and list it, so we kept it.
RabbitMQ's maintainers have spoken of adding `consumer-disconnected-timeout` for classic queues, which the newest snapshot has not done.

## Test

`rabbit`: `TestAPolicyThatRabbitMQDoesNotApplyToAQueueDropsNoneOfItsMessages`, `TestAPolicyThatTiesWithAnotherInRabbitMQDropsNoMessages` and `TestTheMoverFailsAQueueWithALimitWhoseDeadLetterPolicyWasLeftOut`.

An independent check took the fix out again, and all three failed. So did the one named below.

## Cost

A policy that is left out is missing from its own queues too, until the operator narrows it. If a later RabbitMQ adds to its lists, ours must follow.

## Attack

An independent tester found that the fix could itself lose messages. It held that `max-in-memory-length` keeps a policy from a classic queue, which is untrue of 3.10.8. That policy was left out, the queue fell to a tighter one, and lost 90 of 100.
Those keys now count only from 3.11. Since our lists can be wrong again, a policy that drops messages must now be in its place both by RabbitMQ's rule and by Drover's (`TestAQueueDoesNotFallToATighterPolicyBecauseItsOwnWasThoughtNotToApply`).

By an independent tester, at `928eb7d`. Nine keys were tried on both queue types, and those that RabbitMQ skips cost nothing. But the fix brings two new losses of 90 in 100, which the commit before it lacks: it leaves out a policy with `max-in-memory-*` that RabbitMQ does apply, and it keeps an operator's limit while it leaves out `reject-publish`.
`0c16d3e` mends both.

By an independent tester, at `3dd5a69`. The finder's migration from a real RabbitMQ was run again, and passes. No new attack was made on the lists of keys.
