# Before the finalization, de-duplication that is turned on later can drop republished delayed messages

Status: open

## How it showed

By reading [the fix that lets such messages in](republish-refuses-plain-delayed-messages.md). It has not been run on real nodes.

## Cause

Under cluster version 3, no entry can exempt a delayed message from de-duplication. The node looks for such queues only once, when the command starts.

## Fix

None. To refuse all such messages was built, and stopped files that v0.4.0 took. To finalize first avoids it.

## Test

`broker`: `TestVersionThreeNoticesDeduplicationThatBeginsDuringARepublish`, which is expected to fail.
