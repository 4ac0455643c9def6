# The drain of a dead node left every queue with two copies, and status said `ok`

Status: fixed

## How it showed

An independent check of the core killed one node of three, added one, and drained first a live node and then the dead one. Both drains ended, and all queues had two voters. On five nodes another order left one. No release has it.

## Cause

[The drain of a dead node that a new one has replaced is never refused.](five-copies-bar-a-replacement.md) But the first drain had counted on the same new node, and on the dead one, which had not been given up yet.

## Fix

A drain of any other machine uses up one such replacement. So the machines that stay, less the dead ones that count as replaced, are never fewer than the last check accepted or the cluster had before.

A floor of three would have refused to replace a machine of a cluster of two.

## Test

`sim`: `TestOneNewMachineDoesNotReplaceBothALiveOneAndADeadOne`.

## Cost

An undrain does not give the replacement back. The dead node's drain is then judged like any other.
