# After `drover migrate`, a headers binding routed otherwise, or could not be removed

Status: fixed

## How it showed

Found by an independent tester of clients and migration. A binding that asked only that a header exist matched nothing after the move, and nor did one with bytes that are not UTF-8, or with a decimal.
A binding with a 32-bit integer went on routing after its client had unbound it. The mover exited with 0.
An independent tester of the operator's tools found that Drover's own export changed such bytes and decimals too.

## Cause

RabbitMQ's export writes the first three as `undefined`, as a sentence and as another number. JSON also loses the width of an integer, and the metadata told bindings apart by their bytes.

## Fix

An import of RabbitMQ's file restores the first two ([rabbit/mangled.go](../../internal/server/admin/rabbit/mangled.go)). A decimal cannot be told from a floating-point number, so such a binding is listed, and the exit code is 3.
The identity of a binding ignores the width of numbers, as routing does. Drover's export writes those bytes as RabbitMQ's does, and a decimal in words, and its import restores both.

## Test

`rabbit`: `TestABindingFromRabbitMQHasTheArgumentsThatItsClientGaveIt` and `TestABindingComesThroughDroversOwnExportUnchanged`. `meta`: `TestABindingIsTheSameWhateverTheWidthOfItsNumbers`.

An independent check took the fix out again. The first and the third failed, but the second passed with the export unfixed, since it calls only a helper.
`interop` now has `TestBindingsRouteAlikeAfterAnExportAndAnImport`, which goes through the API, and fails without the fix.

## Cost

A binding whose value really is the text `undefined` now matches any value of that header. One with a true floating-point number is listed needlessly.
Two bindings that differ only in the width of a number are one, so one unbind removes both. The way back to RabbitMQ was [fixed later](export-changes-bindings.md).

## Attack

By an independent tester, at `928eb7d`. Of 21 values through Drover's own export, 14 pass, among them decimals, raw bytes and four widths of integer. A 32-bit 0.1 stops routing, and six others cannot be unbound; RabbitMQ's export was not tried again.
