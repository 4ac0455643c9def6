# An MQTT DISCONNECT dropped the packets behind a SUBSCRIBE or UNSUBSCRIBE

Status: fixed

## How it showed

Two independent checks of MQTT had sensors subscribe, publish and disconnect without waiting. 0 of 60 readings came. After an UNSUBSCRIBE, a retained "offline" was dropped with the will, so 30 of 30 devices stayed online. Nothing was counted.

## Cause

The node hung up as soon as it had read the DISCONNECT. The broker withdrew the bind for that hang-up, as it does for AMQP, and the device took the withdrawal for a failure and emptied its backlog.

## Fix

[A leaving connection carries out all that it was sent.](../mqtt-orderly-end.md) Its requests outlast its client, since the claim to the client ID fences them. An error of a subscription no longer costs a leaving client its publishes.

## Test

`core`: `TestADisconnectCarriesOutAllBeforeIt` and `TestAClientNeedNotWaitForItsConnAck`. `interop`: the scenes `sensor` and `goodbye` of `TestMQTTIsAsInRabbitMQ`.

## Cost

The close after a DISCONNECT comes when the last publish is saved.
