# A node with a capped link lost its warning when it came back from being down

Status: fixed

## How it showed

In seed 3 of `TestANodeWithABadLinkLosesItsLeadersAndIsReported`, after an unrelated change of the random draws, status showed a node as live with slow links, and had no `links_slow` warning.

## Cause

The metadata's leader drops a node's warnings when that goes down, and keeps its last verdict. Behind a cap the node was up again long before its next report came. The leader took the old verdict for a report, and so did not warn in its place.

## Fix

The leader warns of a node's slow links unless it holds that node's own warning.

## Test

`sim`: `TestANodeWithABadLinkLosesItsLeadersAndIsReported`.
