# The runbook for a sick disk had the operator delete confirmed messages

Status: fixed

## How it showed

The page said to salvage a wrecked queue's files and then delete the queue. The queue went on confirming meanwhile, so 190 of 268 new messages were lost, and a binding.

## Cause

There was no way to give up only the unreadable messages, and the page had never been played under traffic.

## Fix

`drover salvage` gives up just those, on the running queue, and is audited. See [wrecked-queues](../wrecked-queues.md).

## Test

`TestASickDisk/wrecked` and `TestASalvageGivesUpOnlyWhatNoCopyCanRead`.

## Cost

None.
