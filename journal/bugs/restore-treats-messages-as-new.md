# A restore gave messages a new TTL, or dropped them as repeats

Status: fixed

## How it showed

An independent check of backups restored a backlog that was older than its queue's TTL policy. 0 of 1,000 messages were left after 6 s. Of 50 restored delayed messages, a de-duplicating queue that had been purged took none.

## Cause

A restored message passed the same rules as a publish. Nothing said that a delayed message or a result had been restored once it left its first queue.

## Fix

Under cluster version 4 a restored message keeps exactly its own deadline. A restored result has a mark in its address, and a restored delayed message counts one attempt. De-duplication drops neither.

## Test

`queue`: `TestNothingExpiresInAStillQueueAndItsTTLsThenGoOn`. `broker`: `TestRestoredMessagesOnTheirWayAreNoRepeats`.

## Cost

If a publisher's own repeat waited in a delayed exchange at the backup, both copies now arrive, flagged.
