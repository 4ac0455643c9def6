# A node that was cut off went on exporting that it led the metadata.

Status: fixed

## How it showed

An independent tester of the operator's tools found it. 25 s into a cut, both the old and the new leader exported `drover_metadata_leader 1`.

## Cause

The metric went by the node's last copy of the cluster's record.

## Fix

It is 1 only if the node also gets a status in that scrape, and the status names it as the leader. In the tester's script only the new leader now has it.

The same tester saw that `drover upgrade finalize` is refused while a removed node still runs the earlier release. That is meant, and the refusal and the runbook now say to stop the node.

## Test

`TestAFormerLeaderThatIsCutOffDoesNotClaimTheMetadataInItsMetrics` in `internal/server/admin`.

## Cost

A leader that is too busy to answer within the scrape exports 0. The shipped alert fired in that case already.

## Attack

By an independent tester, at `57976e6`. From 4 s into a cut of the leader, and after it had healed, only the new leader exported 1. Ten scrapes of a healthy cluster each had exactly one leader.
