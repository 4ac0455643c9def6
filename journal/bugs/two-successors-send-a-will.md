# Two healthy nodes each send an MQTT will, if its device tries one and then the other

Status: fixed

## How it showed

The fourth independent check of MQTT paused or cut off a node A. Its devices tried B, gave up after 0.6 s, and connected at C. While the first copy of a will waited for a clean subscriber at A, the other node sent a second.
Subscribers got "offline", "offline", "online", with no DUP, for 36 of 40 devices after a pause, and for all 40 after a cut. With one try, without that subscriber, or with A killed, it happened to none of 40.

With publishers blocked it happened to 161 of 240, and once the order was "offline", "online", "offline". The machine was overloaded then, so a stall of B or C is not ruled out, although their logs show none.
[Promise 7](../../docs/mqtt.md#promises) allows a second copy, and a late one, only from a node that has failed or stalled.

## Cause

Each successor keeps the sender that its own claim to the client ID was told, which is A. It waits for A in vain, and then sends a `ClaimWill` with `Seizes`.
That does not say from whom it takes the will, so the later one takes it from the healthy node that has seized it already.

## Fix

Seizures are gone: [only the metadata gives a will another sender](../mqtt.md#one-owner-for-wills), and only while it has the present one as down.

## Test

`core`: `TestAWillComesOnceAlthoughItsDeviceTriesTwoNodes`.
