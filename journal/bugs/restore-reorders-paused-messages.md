# A restore puts messages that waited for a retry behind newer ones

Status: open

## How it showed

An independent check of backups restored a priority queue with delayed retry and no keys. 21 to 28 messages came back behind newer ones of their priority. Each key keeps its order, and nothing is lost.

## Cause

A paused message keeps the time at which it is due where it had the number of its first delivery. So a restore cannot sort it among the delivered ones, and lists it after them, by the length of its pause.

## What is left to try

No fix has been built. The pages of pause lines would have to keep that number too, which is a new format, and a restore would have to merge those lines by it.

## Test

`backup`: `TestAMessageThatWaitedForARetryIsRestoredInItsPlace` is expected to fail.
