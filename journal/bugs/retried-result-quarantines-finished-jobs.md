# An AMQP 1.0 worker that retried a result had its finished jobs quarantined

Status: fixed

## How it showed

An independent check of workers ran a stock Proton client that waits for each outcome, with a prefetch of 100. It tried one result twice and then rejected that job: the 99 others went to the quarantine.
When it tried 300 times until the result was saved, all 100 did. No release had this.

## Cause

The rule for [late acks](ack-crosses-its-results-rejection.md) kept a record of each rejected sending. Only the same bytes, or one job given back, ended a record, and past 256 nothing did. A record that was left over hit every job that the session had held.

## Fix

The records and their digests are gone. A session counts its rejections, and any later saved message, or any job given back, ends them all. Each keeps at most one job.
Apart from that, one condition guards the quarantine: no message was saved between the job's delivery and the arrival of its ack. A worker that accepts a job only after its session had some result saved cannot meet it, however it interleaves its jobs.
A suspect job that fails the condition comes again, flagged.

| option | why it lost |
|---|---|
| One record for each digest | A retry with a new ID, or to a fallback queue, would still leave one over. |
| Let every late ack count, as v0.4.0 does | A slow listener that ignores outcomes would lose every job while its target is full. |
| Let the ack count whenever the condition fails | With a prefetch, one result from before the fault would lose all the jobs that were held. |

## Cost

A worker that ignores outcomes, and acks over 2 s late, again loses a job if another of its results is saved meanwhile, as in v0.4.0. Its frames are those of a fallback. That is part of the open bug.

## Test

The rule itself [has since gone](../a-written-outcome-counts-as-told.md). `broker`: `TestEveryAckCountsOnceTheRefusalsBeforeItAreWritten`.
