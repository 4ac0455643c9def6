# One paused retry, or the keys of a former policy, stalled `migrate`

Status: fixed

## How it showed

An independent check of the operator's runbooks paused one message for 135 s. Another queue's message took 118 s to follow. A backlog with keys from a deleted policy moved 2 of 100 messages.

## Cause

A worker waited two minutes for messages that the source counted, and the next round waited for every worker. The mover knew of keys only from the present settings.

## Fix

Each queue has its own turns, and a turn ends once the source delivers nothing. A Drover source that falls silent while the mover keeps acks back is taken to have keys.

## Test

`interop`: `TestAPausedRetryHoldsUpNoOtherQueue` and `TestABacklogWithTheKeysOfAFormerPolicyMoves`.

## Cost

A paused queue takes two seconds of a worker in each turn.
