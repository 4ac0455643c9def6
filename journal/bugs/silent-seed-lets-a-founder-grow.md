# A founder that named only itself grew its cluster while that name did not resolve, so that its replacement could found a second one.

Status: fixed

## How it showed

Found by an independent tester who attacked [an earlier fix](init-with-only-itself-to-ask.md) on real processes. The founder was restarted while its own name did not resolve for 3 s, and two nodes joined.
Its machine was later replaced and cut off, and `drover init` with the same line founded a second cluster, which confirmed messages. Five addresses of its own did the same with no fault.

## Cause

A seed that had not answered was taken for another node.

## Fix

A seed counts as another node only once it has answered as one, now or at the founding, or if it is the address of the node that asks to join.

## Test

`TestASeedThatIsSilentDoesNotLetAClusterOfOneGrow`, in `internal/server/core`.

## Cost

If you add nodes to the `--join` of a cluster of one, no other can join until one of those runs. The refusal says so. A node that is listed under another name than it advertises may be refused once, and joins at its next try.

## Attack

By an independent tester, at `57976e6`. The founder did not grow with a name that failed to resolve, or with five aliases. With five dead seeds, it grew 6 s after the sixth began to resolve to another node.
