# A worker that crashes because its results are refused can still use up its jobs' attempts

Status: open

## How it showed

An independent check of [the fix for refusals](refusals-use-up-a-workers-attempts.md) found three that still charge, as in v0.4.0. The results exceed `--max-message-size`, or come back as mandatory returns, or are refused on a second connection.
Each time, a delivery limit of 20 dropped 10 of 10 jobs within 10 s.

## Cause

A node does not know which connections belong to one worker. Nor can it tell one job with a wrong key or a huge result from a binding or a limit that fails all jobs.

## What was considered

To excuse a missing exchange was tried, and one bad job then blocked its queue for ever. To excuse returns and sizes would do the same, and was not built.

## Test

`broker`: `TestARefusalOnAWorkersSecondConnectionChargesNothing`, which is expected to fail.
