# At a limit, an AMQP 1.0 session that sends its messages settled cannot consume its way out

Status: open

## How it showed

The author of [the fix for unsettled publishes](full-vhost-stops-a-sessions-consumers.md) left this case, and an independent review staged it. In a full vhost, a session sent 30 messages settled, and accepted every delivery.
It got 5 of its 33 messages, and then stood still. Nothing is lost.

## Cause

Such a message cannot be rejected, and promise 7 lets no ack pass it. So the acks that would make room wait for room. Past 16 MiB of held messages the connection is not read either.

## Fix

None yet. [No rule ends every such wait](../consuming-at-a-limit.md#what-cannot-be-mended), but this one could end. A client avoids it by consuming on another connection.

## Test

`gateway`: `TestASessionEmptiesTheVHostThatHoldsItsSettledPublishes`, which is expected to fail.
