# Before the finalization, `republish` stops at any delayed message with an ID

Status: open

## How it showed

An independent check of restores republished such a message where no queue de-duplicates. It exited with 1, which v0.4.0 did not. Nothing is lost.

## Cause

[The guard](republish-before-finalize-drops-delayed-messages.md) cannot know which queues the message will reach when it is due.

## Fix

Not attempted. Try refusing only in a vhost that has de-duplication.

## Test

`broker`: `TestVersionThreeTakesBackADelayedMessageThatNoQueueWouldDrop` is expected to fail.
