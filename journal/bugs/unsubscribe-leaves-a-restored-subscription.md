# An MQTT UNSUBSCRIBE was acknowledged and did nothing, and `$share/` was granted

Status: fixed

## How it showed

In an independent trial, a restore brought back a subscription while its van was connected. The van unsubscribed, got its UNSUBACK, and then 5 of 5 new messages. Another check was granted a shared subscription, which got 0 of 10 jobs.

## Cause

The connection unbound only what was in the list that it had read at its CONNECT. `$share/` was taken for a plain level.

## Fix

Each filter is one command, which removes or replaces all of the session's bindings with that key. To read the list again before each packet would have cost a job of the metadata's leader for each SUBSCRIBE of a returning fleet. `$share/` gets 0x80.
A connection also remembers what it has given up, so that messages which were stored for QoS 0 do not come with QoS 1.

## Test

`core`: `TestTheMetadataOwnsASessionsSubscriptions`, `TestASharedSubscriptionIsRefused` and `TestWhatWasStoredForASubscriptionKeepsItsQoSAfterAnUnsubscribe`.

## Cost

An UNSUBSCRIBE of a filter that the session lacks is now an entry. A binding that is added under a live connection does not change the QoS of its deliveries until it connects again.
