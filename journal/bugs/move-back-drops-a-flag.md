# `move-back` dropped a letter's redelivered flag

Status: fixed

## How it showed

An independent check of the operator's tools republished dead letters, which flags them, and moved them back. They came unflagged, so a second `republish` gave two unflagged copies.

It also moved 3,000 letters back while nodes and commands were killed. In each run one or two came after later ones, unflagged.

## Cause

A letter that moves back is a new message to its queue. Only one from the quarantine was flagged.

The late letters were those that a failed node held. The next move began behind them, and they were redelivered to it once that node's session had ended.
Promise 2 allows that of a flagged message, and the move took the flag away.

## Fix

Under cluster version 4 a flagged letter keeps its flag. So one that an earlier move has left behind, for a full queue, now arrives flagged too.

A move could wait until nobody holds a letter. A single consumer of the dead letters would then stop it for good, so that was not built.

## Test

`internal/frontend/broker`: `TestALetterThatIsMovedBackKeepsItsFlag`.
