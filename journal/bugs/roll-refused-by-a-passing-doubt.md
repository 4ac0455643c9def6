# `drover roll` was refused on a sound cluster, because some queues "would have no majority".

Status: fixed

## How it showed

`TestUpgrade/trouble` failed on a busy machine. A roll began just after two nodes had restarted, on a cluster that had converged, and exited with 3.

## Cause

The plan asked once whether each rack could be spared, and took a no to mean that the roll could never finish. But the cluster also says no
while it is in doubt, as it is of a copy that has just restarted or is behind for a moment.

## Fix

The plan believes a no only once it has lasted for 3 s. Each step still waits for a yes of its own before it stops anything.

## Test

`TestARollIsNotPlannedByADoubtThatPasses`.

## Cost

A plan takes 3 s longer for each rack that really cannot be spared whole.

## Attack

An independent check restarted a node in 72 simulated runs, by kills, power cuts and orderly stops, with disks up to 500 ms slow. A no that began while status was converged lasted 1.5 s at most. Those clusters had 21 queues.
