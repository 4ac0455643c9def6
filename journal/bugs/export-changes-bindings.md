# After an export from Drover, or a move back to RabbitMQ, some headers bindings routed nothing

Status: fixed

## How it showed

An independent tester found that a binding with a 32-bit float such as 0.1 matched nothing after Drover's own export and import. One with a whole float, a timestamp or readable bytes outlived its client's unbind.
The author of [the earlier fix](migrate-changes-bindings.md) had noted that RabbitMQ takes bytes and decimals as text on the way back. An independent check staged that with RabbitMQ 3.10.8: such bindings routed nothing, and the mover did not list them.
One whose argument had no value made RabbitMQ refuse the whole file.

## Cause

JSON has fewer types than AMQP, and RabbitMQ's import cannot be given the others. The identity of a binding minded differences of type that routing ignores.

## Fix

Where JSON would change a binding's arguments, the export adds them as they are on the wire, in `amqp_arguments` ([rabbit/mangled.go](../../internal/server/admin/rabbit/mangled.go)). An import uses those, unless somebody has edited `arguments`.
The mover makes such bindings in RabbitMQ over AMQP, before it moves any message ([migrate/bindings.go](../../internal/server/migrate/bindings.go)). Bindings whose arguments route alike are one binding in Drover.

## Test

`interop`: `TestBindingsRouteAlikeAfterAnExportAndAnImport` and, with RabbitMQ, `TestRabbitMQIsGivenTheArgumentsThatBindingsHad`. `meta`: `TestABindingIsTheSameWhateverTypesRoutingIgnores`. Each fails without its part of the fix.
`rabbit` has `TestAnExportKeepsTheTypesOfABindingsArguments` for the rarer values.

## Cost

One unbind removes a binding with the text `abc` and one with those bytes. This is a part of format 7 of the metadata.
A file that is given to RabbitMQ by hand still loses those types, since RabbitMQ ignores the new field. Only `drover migrate` can keep them.

## Attack

By an independent tester, at `858eb14`. Twenty kinds of argument route alike after an export and an import, are not doubled by a second import, and can be unbound. Two moves to a real RabbitMQ lost no binding; but a binding with a small integer that had come from that RabbitMQ was there twice afterwards.
