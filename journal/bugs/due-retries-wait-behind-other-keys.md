# Retries that were due waited behind other keys' whole backlogs

Status: fixed

## How it showed

An independent check of AMQP 0-9-1's features together failed the first message of each of 6,000 keys. About 1,800 retries came late, the last behind 37,764 messages that had never been delivered.

## Cause

Due retries join the returned messages only while those are fewer than 4,096. A key's next message joins them too, so each ack refilled the room that it had made.

## Fix

Such messages no longer count towards the 4,096, and sort behind every retry. First deliveries also wait while a pause line's next message is on disk, since that may be due. Until an upgrade to cluster version 4 is finalized, the old rule holds.

## Test

`queue`: `TestRetriesThatAreDueGoAheadOfEveryKeysBacklog`.

## Cost

If a pause line runs out of messages at hand, first deliveries wait for one read and one commit.
