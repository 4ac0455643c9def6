# A queue that needs a copy whose syncs take over 2 s is not served

Status: open

## How it showed

An independent check of half-dead machines killed one node beside another whose syncs took 2.7 s. After 70 s, 21 queues had no leader. Status named only the dead node, and advised `drover recover`, which can lose messages.
A drain whose only target was that slow had moved none of 40 copies after 90 s. There status named it. Nothing was lost.

## Cause

A disk that has not synced for 2 s counts as stalled, and its node as down. So such a node is down for a part of every sync, and neither an election nor a move that needs it gets to its end.

## What was tried

A candidate now [waits for a sick voter](../one-verdict-on-health.md#when-the-sick-nodes-vote-is-needed), which mends syncs of up to 2 s. Nothing was tried beyond that.

## Test

`core`: `TestQueuesElectALeaderBesideAVoterWhoseSyncsOutlastTheDetector` is expected to fail.
