# Files that were kept for salvage were not listed on a removed node, and `scale-down.sh` deleted them

Status: fixed

## How it showed

After `drover recover`, a removed machine was started and set 100 given-up messages aside. `drover set-aside list` showed nothing, and health was `ok`.
The Kubernetes script deleted the volume of a pod that had such files, and exited with 0.

## Cause

The status left out removed and replaced nodes altogether. `drover remove` refuses a node with set-aside files only while it runs, and both the script and the runbook stopped the node first.

## Fix

The status lists such files under `former_nodes`, with their warning, and `drover set-aside` lists and deletes them. The runbook removes nodes before it stops them.
The script stops before it scales if a pod has such files, and keeps the volume of a pod that was not running. It still removes last, so that a second run finds what a first one left.

## Test

`TestARemovedNodesSetAsideFilesAreListedAndCanBeDeleted` and `TestScalingDownDeletesOnlyVolumesThatAreKnownToBeClean`.

## Cost

The volume of a pod that was dead during a scale-down must be deleted by hand.

## Attack

An independent check reran the scenes that first showed this, on real processes, and they passed. It tried no variant.
