# An export changed a routing key that was not UTF-8, so the restored cluster dropped messages with that key.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A binding with the key `ff 01 6b` was exported and imported without an error. A message with that key was then confirmed and dropped. Salvage and `republish` changed a message's key likewise.

## Cause

JSON replaces bytes that are not UTF-8.

## Fix

Both files have such a key in base64 too, and that counts unless the text has been edited. `migrate` makes such a binding at RabbitMQ over AMQP.

## Test

`rabbit`: `TestAnExportKeepsARoutingKeyThatIsNotUTF8`. `salvage`: `TestARoutingKeyThatIsNotUTF8ComesThroughTheFile`.

## Cost

Each file can have a further field.

## Attack

By an independent tester, at `4edd2b7`. Holds, at `4edd2b7`. Two direct bindings whose keys differed only in an invalid byte, and a topic binding to an exchange, routed alike in a restored cluster. An import into the same cluster added no binding. Salvage and `republish` kept a message's key. A migration to RabbitMQ was not run. Both tests fail without the fix.
