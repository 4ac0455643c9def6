# `migrate` left every retained message behind, and exited with 0

Status: fixed

## How it showed

An independent check of the operator's tools moved one Drover to another. The session arrived, and 0 of 50 retained messages. The report did not mention them. A dry run from RabbitMQ also said that Drover has no MQTT.

## Cause

They are in the metadata, and in no export or queue. Nothing listed what a cluster stores, so a new kind of item reached only the tools that its author thought of.

## Fix

Between Drovers the mover copies them, and follows their changes. From or to RabbitMQ it names them, and exits with 3 until `--skip` accepts that. [One page](../../docs/internals/stored.md) lists all that is stored, and two tests hold the snapshot and the tools to it. See [the decision](../moving-what-devices-store.md).

## Test

`interop`: `TestRetainedMessagesFollowTheSourceUntilADeviceHasMoved` and `TestEachToolCarriesWhatTheListSays`. `meta`: `TestAMoveOfRetainedMessagesUndoesNothingThatAClientDid` and `TestEveryStoredFieldIsListed`. `migrate`: `TestWhatRabbitMQDoesNotShowIsLeftBehindUnlessItIsSkipped`.

## Cost

A move from any RabbitMQ that listens for MQTT needs a `--skip` to exit with 0. The target keeps a record with each topic that was brought.

## Attack

An independent check moved back from the target. The first fix took the messages that had stayed at the old source for newer ones, kept them, and exited with 0. Those that the other cluster once took are now replaced or cleared. Any other message that differs before the first copy is named, with exit code 3: `TestTheWayBackReplacesTheRetainedMessagesThatStayedAndNamesThoseInDoubt`.

It then tried the move again, which kept what had changed during the first try. A topic that has been moved the other way now counts as never brought: `TestAMoveOfRetainedMessagesUndoesNothingThatAClientDid`. We still miss one that two ways back took with the very same bytes.
