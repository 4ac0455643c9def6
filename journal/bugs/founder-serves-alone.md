# The first node's old disk served as a cluster of one, and what it confirmed was lost.

Status: fixed

## How it showed

The founder's disk was put back to before the cluster grew, and booted first. That lost 135 to 190 of 400 messages. `--join` and the anchor had mended most cases since.
It remained where `--join` named only the founder and the anchor was lost, as in the Docker example when the container is replaced.

## Cause

Such a founder has the disk, the flags and the machine of a true cluster of one after a power cut. Two founders did not ask their `--join` at all.

## Fix

A cluster of one refuses a second node, and says why, until its `--join` names another node. Doubted metadata with one or two voters waits for `--join`.
The Docker example names other nodes.

No fix exists if the whole machine goes back, with its flags and its anchor. It is then in every respect the cluster of one that it was, which must serve after a power cut.
It stops and sets its files aside when a member reaches it.

## Test

`TestAClusterDoesNotGrowUntilItsFounderCouldKnowToWait`, in `internal/server/core`. In `test/sim`: `TestTheFoundersFirstDiskDoesNotServeAlone` and `TestTheAnchorTellsTheFoundersFirstDiskFromAClusterOfOne`.

## Cost

A node that was started with only its own address in `--join` must be restarted once before others can join it. After a reboot, a cluster of two waits for every address in `--join`.

## Attack

An independent check reran the scenes with one founder and with two on real processes, and lost nothing. It also grew clusters node by node, and rebooted all machines in order, with no operator.
