# An MQTT will comes twice, if the device's next node has just been cut off

Status: fixed

## How it showed

The fourth independent check of MQTT cut off a node B for 2 to 3 s. Devices dropped their connections to a healthy node A, and connected at B. A sent their wills, which waited for a clean subscriber at B.
When B's links returned, B sent them too. That happened in 2 of 4 faults, to 18 and 16 of 50 devices, and to none of 40 that came back at another node.
[Promise 7](../../docs/mqtt.md#promises) allows a second copy only if a node fails or stalls while it sends the will.

## Cause

By B's stale view A is not alive, so B seizes the will without asking (`succeedBy`). The metadata grants that, although it has A as the sender and as up.

## Fix

Seizures are gone: [only the metadata gives a will another sender](../mqtt.md#one-owner-for-wills), and only while it has the present one as down.

## Test

`core`: `TestAWillComesOnceAlthoughTheNextNodeWasCutOff`.
