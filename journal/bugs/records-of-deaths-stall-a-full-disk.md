# On a full disk, a retry loop stops if the records of its backlog's deaths need more room than is free

Status: open

## How it showed

A test written with [the loans](../loans.md) sends 30,000 empty messages twice round a retry loop, while one disk has 2 MiB free. The retries stop. None is lost, and `disk_full` shows.

## Cause

One round adds about 450 bytes to each message. Letters leave in order, so if the consumer rejects each twice, the whole backlog has grown before the first is acknowledged.
With the usual alarm at 1 GiB, that takes a backlog of about two million messages.

By reading, so can a backlog of over about 64 GiB, whatever its messages. It moves into the log as it goes round, and up to a sixty-fourth of that is waste.

## Fix

Enlarge the disk. Loans and closer copying ended the stalls for which the disk has room. What is left needs smaller records of deaths, or spills on a full disk.

## Test

`sim`: `TestABacklogOfSmallMessagesGetsThroughARetryLoopOnAFullDisk`, which is expected to fail. `TestARetryLoopThatOutgrowsADiskIsReportedAndGoesOnOnceThatIsEnlarged` shows that the remedy works.

## Cost

None.
