# A queue that needs a copy whose syncs take over 2 s is not served

Status: fixed

## How it showed

An independent check of half-dead machines killed one node beside another whose syncs took 2.7 s. After 70 s, 21 queues had no leader. Status named only the dead node, and advised `drover recover`, which can lose messages.
A drain whose only target was that slow had moved none of 40 copies after 90 s. There status named it. Nothing was lost.

## Cause

A disk that has not synced for 2 s counts as stalled, and its node as down. So such a node is down for a part of every sync, and neither an election nor a move that needs it gets to its end.

## Fix

A peer that stalls again within a minute is slow, and stays alive for a sync of up to 5 s. Elections allow for the same 5 s.

My first fix had the node itself raise its limit, to 1.5 times its usual sync. It then kept its clients, which `TestANodeWhoseEverySyncTakesSecondsLetsItsClientsGo` refused.
Whether a disk has stalled, and whether its node is still of use to a majority, are two questions. So the node says the first as before, and its peers decide the second.

A disk whose every sync takes longer than 5 s has failed, and a queue that needs it has no majority. Status names its node as sick or as down at every moment.

## Test

`core`: `TestQueuesElectALeaderBesideAVoterWhoseSyncsOutlastTheDetector` and `TestStatusAlwaysNamesANodeWhoseSyncsTakeSeconds`. The fix has not been run on real processes.
