# A new leader of the metadata does not answer for the status until the nodes have reported

Status: open

## How it showed

With a million queues, `drover status` and the progress of a drain [were silent for 5 s](../a-window-for-reports.md#what-else-was-looked-at) when the leader's own rack was drained. The drain itself went on.

## Cause

Until the nodes have reported, a new leader knows of no warning and no count, and would describe any cluster as healthy. So it waits.

## Fix

None yet, and none was tried for v0.8.0. Every reader of the status would have to understand a partial one, or a successor would have to get the reports beforehand.

## Test

`core`: `TestANewLeaderOfTheMetadataAnswersForTheStatusAtOnce` is expected to fail.
