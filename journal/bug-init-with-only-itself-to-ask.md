# A repeated `drover init` founds a second cluster on a replaced first node that is cut off, if its `--join` names only itself.

Status: open

## How it showed

An independent check staged it in simulated time. It is what is left of [an earlier bug](bug-init-founds-a-second-cluster.md). What that node confirms is stranded in a cluster of its own.

## Cause

The node has an empty disk and nobody to ask, just as at the true first start. Such a founder may grow a cluster only if it was given an `--anchor-dir`, as the systemd unit does.
Every shipped example names other nodes in `--join`, and is safe.

## Fix

None yet. Nothing on the replaced machine can tell the two starts apart. An anchor that has outlived the disk could refuse `init`, but not once the whole machine is new, and it would refuse anybody who starts again on purpose.

What is left to try is that no cluster grows until its founder's `--join` names another node, whatever its anchor. The black box's scenes about anchors found their clusters in just that way, and would need new staging.

## Test

`TestInitFoundsNothingOnTheReplacementOfAFounderThatNamesOnlyItself`, in `internal/server/core`, is expected to fail.

## Cost

None.
