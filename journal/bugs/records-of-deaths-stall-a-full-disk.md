# On a full disk, a retry loop stops if the records of its backlog's deaths need more room than is free

Status: open

## How it showed

A test written with [the loans](../loans.md) sends 30,000 empty messages twice round a retry loop, while one disk has 2 MiB free. The retries stop. None is lost, and `disk_full` shows.

## Cause

One round adds about 450 bytes to each message. Letters leave in order, so if the consumer rejects each twice, the whole backlog has grown before the first is acknowledged.
With the usual alarm at 1 GiB, that takes a backlog of about two million messages.

## Fix

Enlarge the disk. Status now says so, and no longer advises consuming a queue of dead letters.
Loans, spills and the ending of rounds were each tried on this scene. No rule about room can mend it: the 30,000 records take 13 MB, all must be stored at once, and 2 MiB are free.
It needs a smaller stored form of `x-death`, which has not been built.

## Test

`sim`: `TestABacklogOfSmallMessagesGetsThroughARetryLoopOnAFullDisk`, which is expected to fail. `TestARetryLoopThatOutgrowsADiskIsReportedAndGoesOnOnceThatIsEnlarged` shows that the remedy works.

## Cost

None.
