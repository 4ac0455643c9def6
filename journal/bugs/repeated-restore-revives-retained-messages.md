# A repeated restore brought back a retained message that a client had cleared

Status: fixed

## How it showed

An independent check of the operator's tools let a device clear its restored command between two runs of a restore. It got the command again.

## Cause

Queues keep receipts of a restore, and retained messages had none. A cleared topic looked like one that had not been restored.

## Fix

The record of a restore counts how far each vhost's retained messages have come, in the same command that stores them. Only `--again` starts over.

## Test

`backup`: `TestARepeatedRestoreBringsBackNoRetainedMessageThatWasCleared`.

## Cost

It needs cluster version 7.

## Attack

An independent check found that the first fix counted a message which it had kept out as restored, so a repeat with `--overwrite-definitions` replaced nothing. The record now has a second count for that: `TestARestoreThatOverwritesReplacesOnceWhatAPlainOneHasKept`.
