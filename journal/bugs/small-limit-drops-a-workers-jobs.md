# A small subscriber, or a vhost that was closed for seconds, used up the attempts of every job

Status: fixed

## How it showed

An independent check of the latest fixes bound a small queue to a worker's results for 10 s. In another scene it set `max-stored-bytes` to 0 for a while. Each time, all 30 jobs were dropped, with no result. No release had this.

## Cause

To end [a stall](hopeless-batch-blocks-its-queue.md), we had charged a job whose result alone exceeded a limit. We called that a commit which can never fit, but limits and bindings change.

## Fix

That rule is deleted, since the stall loses nothing.

## Test

`broker`: `TestACommitThatLacksRoomChargesNoJob`.

## Cost

The stall is open again.
