# A move to Drover and back doubled a headers binding in RabbitMQ, so that it outlived its client's unbind

Status: fixed

## How it showed

Found by an independent tester of [an earlier fix](export-changes-bindings.md). RabbitMQ 3.10.8 had a binding with a 32-bit integer among its arguments. After `drover migrate` to Drover and back, it still routed after its client had unbound it.

## Cause

RabbitMQ's export does not show the width of a number, so Drover had the binding with 64 bits. RabbitMQ took that for another binding.

## Fix

The mover does not give RabbitMQ a binding that it has already, with arguments of equal values.

## Test

`migrate`: `TestRabbitMQIsNotGivenABindingThatItHas` fails without the fix. With RabbitMQ 3.10.8, the tester's steps routed a message after the unbind before the fix, and none after it.

## Cost

None. A RabbitMQ that never had the binding still gets it with 64 bits, as it would from RabbitMQ's own export.

## Attack

By an independent tester, at `fdb59b4`. Seven headers bindings (32-bit and 64-bit integers, nested tables, a void, and one between exchanges) were moved from a real RabbitMQ to Drover, and twice back. None outlived its client's unbind; with the earlier build five did. Three similar bindings that were made only in Drover all arrived.
