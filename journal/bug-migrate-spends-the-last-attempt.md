# `migrate` dropped messages at the source when it gave them back under a low delivery limit

Status: fixed

## How it showed

Found by an independent check, on real processes. Each run reported the messages as left at the source.

| scene | lost |
|---|---|
| To RabbitMQ 4.2.5, with `x-delivery-limit` 0. The first message has priority 9, so the mover stops to keep the order | 4 of 4 |
| The limit of 0 is the vhost's default, and the target is full by bytes | 3 of 3 |
| The limit is 0, and the target is full and has `reject-publish`, by count or by bytes | 3 of 3, after two minutes |
| The limit is 1, the target is full by bytes, and the operator runs the mover again as it advises | 3 of 3 |

## Cause

To give a message back costs it a delivery attempt. The mover took care only under an argument or a policy of exactly 0, and only towards a queue that drops its head.
The guard of the order was a new reason to give messages back, and took no care at all.

## Fix

The mover reads the limit that the broker lists too. Under a limit below 3 it takes only what fits, whatever the target's overflow, and asks for `--allow-reordering` before it takes anything.

The first version waited for an empty target under any such limit. That would have kept a killed mover from resuming into a queue with a generous `max-length-bytes`,
so under a limit of 1 or 2, half empty is enough. To hold a message on its last attempt until there is room was not built: it blocks a worker, and an interrupt loses the message all the same.

## Test

`interop`: `TestRunsAgainstAFullTargetDoNotWearOutMessages`, `TestRabbitMQ4GuardOfTheOrderCostsNoLastAttempt` and `TestALowDeliveryLimitDoesNotKeepMessagesFromATargetWithRoom`.

## Cost

A source cannot show a message's size without delivering it. So a target that fills up by bytes during a move still costs the waiting messages an attempt, as a kill does,
and so does each run against a full target under a limit of 3 or more. The runbook says to raise a low limit first.
