# If most machines go back to one snapshot, what was confirmed since is lost

Status: open

## How it showed

All nodes are put back to snapshots of one moment. They serve, without the messages confirmed since, and consumed ones return unflagged. A restored `--anchor-dir`, or a machine that resumes from a snapshot of its memory, does the same.

## Cause

Every byte that the cluster can read is as it would be after a power cut at that moment.

## Fix

None for the loss, since no copy is left. A counter outside the machines could reveal it. Anchors and peers notice the cases in which something was not put back.

## Tests

`core.TestAClusterWhoseMachinesAllGoBackDoesNotServeAsIfNothingWereLost`.
