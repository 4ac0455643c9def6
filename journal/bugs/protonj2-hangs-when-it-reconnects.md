# ProtonJ2 hangs for good if two sends meet the end of its connection

Status: open

## How it showed

The project's [test of Spring Boot's plain starter](../amqp-1-0-clients.md#protonj2-reconnects-and-says-nothing) hung with ProtonJ2's `reconnectEnabled`. That took 1 to 32 random cuts with Drover, and 688 with RabbitMQ.

## Cause

It is in ProtonJ2 1.4.0, and can be staged. Hold the library's thread, start two sends, reset the socket, and let the thread go on.
One send fails with `Cannot send to a non-connected transport`. From then on the library opens one socket after another, and writes nothing to any. With one send or none, it reconnects.

## Fix

It has to be in the library. In the test a proxy resets the socket and accepts the next one, so no broker takes part after the first message.
[The manual](../../docs/amqp-1-0.md) has the application restart its context instead.

## Test

`interop`: `TestAMQP10ProtonJ2ReconnectsWhenTwoSendsMeetAReset`, which is expected to fail. `TestAMQP10ProtonJ2ReconnectsWhenOneSendMeetsAReset` is its control.
