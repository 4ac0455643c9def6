# A larger disk took all leaders

Status: fixed

## How it showed

An independent check gave three nodes disks of 150, 100 and 100 GiB. They led 295, 2 and 3 of 300 queues, and three zones did the same.
On file systems of 8 EiB, five empty nodes warned that they lacked room for 655 PiB. A repaired node that came back still held 2 copies a minute later, under "Converged".

## Cause

- A new queue's leader was chosen first, passing over a small node that was above its share by size. With three racks or zones each must hold everything, so a small one always is. A full disk was passed over in the same way.
- The sums of the disks overflowed.
- The cluster was evened out once, when the node returned. Its disk then still held its old copies, or it had yet to report, so it seemed to have no room. Nothing asked again.
  The test below shows that, with a disk that was nearly full. The original scene was not kept, and its cause may have been another:
  on six real nodes with 3,000 queues and room to spare, v0.5.0 gave the node its share at once, with one cell and with three.

## Fix

- Once the members are chosen, the one that leads least leads. We first meant to compute each node's true share, with its zone's bounds. That would have left the full disk, and this needs no shares at all.
- The planner counts at most 1 PiB of a disk as used, and as much as free. Status still shows the true size.
- Evening out is not finished while a node has yet to report, or has more old copies than wanted ones. And each review of a cluster at rest fills a node that has less than half of its share, whatever the reason.

A node whose share of copies is smaller than an even share of leaders, such as a very small one among many, leads at most what it holds.

## Test

`placement`: `TestLeadersAreEvenWhateverTheDisks`. `controller`: `TestHugeFileSystemsRaiseNoWarning` and `TestARepairedNodeThatReturnsGetsItsShareBeforeTheClusterConverges`.
