# Just after a recovery, `drover recover` said that the queue had no majority

Status: fixed

## How it showed

An independent check saw it in 3 runs of 3.

## Cause

A recovery was answered before the queue's new leader had reported to the metadata. And the diagnosis read the status first, and printed it after a survey that waits 1.5 s for dead nodes.

## Fix

A recovery is answered once the metadata knows of the new leaders, or after 5 s. The diagnosis reads the status last.

## Test

`cli`: `TestARecoveredQueueIsNotCalledBlockedAfterwards` and `TestADiagnosisHasNoStatusFromBeforeItsSurvey`.

## Cost

A recovery returns a moment later.
