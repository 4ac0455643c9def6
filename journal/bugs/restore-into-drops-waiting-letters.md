# A restore into a work queue drops the retries that waited for it

Status: fixed

## How it showed

An independent check of the operator's tools restored a retry queue `--into` its work queue. Fifty of its messages had expired, and waited for room there. The restore exited with 0, and the worker got none.

## Cause

They were restored as dead letters of the work queue, went to the retry queue, and were dropped on their way back as a cycle. [The earlier fix](restore-into-drops-a-delay-queues-messages.md) had ended only the TTLs.

## Fix

One condition now decides both. In a queue with another route, a message keeps neither its TTL nor its death. Such letters go first, since they are the older. At first they went last, which the next check found.

## Test

`backup`: `TestARetryThatWaitedForItsWorkQueueBecomesReadyThere`.

## Cost

None.
