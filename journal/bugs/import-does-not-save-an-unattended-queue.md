# An import named a dead consumer's auto-delete queue, which then ended with the messages that followed

Status: fixed

## How it showed

An independent check killed a consumer's node, and 14 s later imported a file with its queue. The import succeeded, and 50 of 50 messages that were then confirmed went with the queue.
In v0.4.0 a non-durable queue had gone by then, and the import made a new one.

## Cause

Only a declare on a channel told the queue that it was wanted again. An import found the record in the metadata, and did no more.

## Fix

Under cluster version 4, an import first declares on a channel each of the file's auto-delete queues that exists. If one does not answer, the import goes on, and lists that.
To declare every queue would wake all of a large file's idle ones. One with `x-expires` needs none, since its wait starts again when its consumer is given up.

## Test

`interop`: `TestAnImportSavesTheAutoDeleteQueueOfADeadConsumer`.

## Cost

A file with auto-delete queues costs one more read of the definitions, and one declare for each of them in turn.
