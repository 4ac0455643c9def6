# Before the finalization, `republish` stops at any delayed message with an ID

Status: fixed

## How it showed

An independent check of restores republished such a message where no queue de-duplicates. It exited with 1, which v0.4.0 did not. Nothing is lost.

## Cause

[The guard](republish-before-finalize-drops-delayed-messages.md) cannot know which queues the message will reach when it is due.

## Fix

The command already declares the exchange passively. It now marks that declare, and the node then lists the vhost's queues. It refuses only if one of them de-duplicates.

A node that still runs v0.4.0 cannot be asked, so the command goes on refusing there. De-duplication that is turned on after the look [has its own entry](republish-misses-new-deduplication.md).

## Test

`broker`: `TestVersionThreeTakesBackADelayedMessageOnlyIfNoQueueWouldDropIt`.

## Cost

Before the finalization, one list of the vhost's queues for each delayed exchange.
