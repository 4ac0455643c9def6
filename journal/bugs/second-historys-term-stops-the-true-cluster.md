# The true cluster serves nobody once it has heard a second history's higher term

Status: fixed

## How it showed

[The black-box check](../black-box-check.md) had once seen a wrong status where two histories had the same term. Its scene `old-branch-no-anchor` passed 40 of 40 runs at `f017a512`.
In that scene the metadata moves to three new nodes, and the three old machines are restored, without anchors, to before that. They serve until the true voters start.

We then had the restored nodes restart six times first. Their metadata reached term 1007, and the true voters elected a leader in term 1001. In five of five runs on real nodes, no queue confirmed.
Every true voter said that it could not reach a metadata leader, even the leader itself, and that had not changed after three minutes. v0.4.0 did the same in two of two runs.

**To end it, stop the restored machines, and restart the true ones.** That worked in all four runs that tried it, and nothing was lost. To restart the true ones alone worked once in four.

## Cause

`feed.Client.follow` takes a term from any pointer to a leader, and the node then listens to no leader of a lower one until it restarts. Only a node that has itself been disproved is spared.
The true voters ask their seeds who leads, and a restored node answers before it is disproved, or never is.

## What was tried

A build that takes a term only from a leader that admits the node served at once, in two of two runs on real nodes. But `HighestTerm` and the cache also learn of an operator's new era by such hearsay.
A second form therefore takes hearsay only of a later era: `member.Era(term) > member.Era(c.term)` in `follow`. It passes the test below.

Neither was kept in v0.5.0. They change how every node finds every new leader, and the bug was found too late for the simulator's seeds and an independent check to try that.

## Fix

The second form. Within an era, a node takes a term only from a leader that admits it.
With it the simulator's tests passed, and so did 350 new seeds: 200 storms, 60 drains, 60 with half-dead machines and 30 upgrades.

## Test

`core`: `TestTheTrueVotersServeBesideASecondHistoryWithHigherTerms` failed in 11 of its 12 seeds, and now passes in all. `TestTheTrueVotersServeBesideASecondHistory` is its control.
