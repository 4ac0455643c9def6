# A spare machine, or an unmounted volume, ended the wait for an intact disk, and confirmed messages were lost.

Status: fixed

## How it showed

A copy on an old disk waited for the only current one. Another disk came up under that node's name, and the queue went on without the messages.

## Cause

A node whose name had passed to another disk counted as lost, and so was not waited for.

## Fix

This had been mended already: only the member's own disk or a waiver ends a wait. See [answer-or-waiver.md](../answer-or-waiver.md). On real processes, both cases now lose 0 of 260.

## Test

`TestAnotherDiskUnderItsNameDoesNotEndTheWaitForANode`, in `test/sim`.

## Cost

A blackout from which one machine returns with an empty disk waits for an operator. So does a queue of which one copy is wiped while another loses power.

We traced five storms on real processes that end so. In each, one node is killed, two others or all lose power, and one of those two returns with an empty disk. With three nodes the metadata waits for that disk,
and with eight the 12 queues that were on both. [No evidence can end that wait](../../docs/internals/rejoin.md#a-power-cut-beside-a-wiped-disk), since the nodes see just what they see in this bug.
`TestAWipedDiskCannotBeToldFromAnUnmountedOne`, in `internal/server/core`, plays both from the same disks.

## Attack

An independent check reran both scenes on real processes, and lost 0 of 260 in each.
