# `drover drops` missed MQTT messages that a node had read

Status: fixed

## How it showed

An independent trial with a fleet of vans found four kinds without a row: a retained message that was forbidden or too large, a topic that was too long, and the will of a deleted user. The backlog of a closing connection had none either.

## Cause

Only the broker's channel counted, and each of these ended before it got there.

## Fix

Every packet that a connection does not carry out goes through `Conn.drop`, which counts. The reader counts any PUBLISH that it refuses, and the sender a will that the metadata refuses.

## Test

`core`: `TestWhatALeavingConnectionCannotPassOnIsCounted`, `TestADrainPassesOnWhatItsClientsWillNotRepeat` and `TestTheWillOfADeletedUserAndARefusedRetainedMessageAreCounted`. The long topic was checked only by the trial's script.
