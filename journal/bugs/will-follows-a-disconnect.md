# An MQTT will is sent after a DISCONNECT, if the device's next node has just been cut off

Status: fixed

## How it showed

The fourth independent check of MQTT cut off a node B for 2 to 3 s. Devices at a healthy node A each published to a topic with a clean subscriber at B, sent DISCONNECT, and connected at B.
When B's links returned, their wills were published, and "offline" was retained for devices that were connected. That happened in 4 of 8 faults, to 129 of 320 devices, and in two runs under load that did not aim at it.
It happened to none of 80 without the publish, and to none of 80 that came back at another node. Neither A nor the metadata's leader had failed, so it breaks [promise 7](../../docs/mqtt.md#promises).

## Cause

A tells the metadata of a DISCONNECT only when the connection's publishes have ended (`advanceEnd`), so the will is still armed there.
B has just come back, and by its own stale view A is not alive. So it seizes the will without asking (`succeedBy`), and the metadata grants every seizure.

## Fix

The third check found the same without a cut, and the cure for that had A say that it is busy. It does not help if A is not asked. Seizures are gone: [only the metadata gives a will another sender](../mqtt.md#one-owner-for-wills), and only while it has the present one as down.

## Test

`core`: `TestADisconnectCountsAlthoughTheNextNodeWasCutOff`.
