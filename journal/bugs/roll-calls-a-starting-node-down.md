# `drover roll` said that a node went down while its cells were still starting

Status: fixed

## How it showed

An independent check of upgrades saw it three times, with three cells on crowded cores. The roll exited with 1, and the node came up by itself. v0.6.0 has the same code.

## Cause

The status takes a node's run from its first cell, but calls it live only once every cell is. The roll took the new run for the node's return, and so gave the other cells 3 s and not `--timeout`.

## Fix

A node is back once it has been seen live in its new run. A second restart before that still stops the roll at once. The price is that a node which dies before it was ever live stops the roll only at the timeout.
Three new scenes of `TestARollWatchesOneStatusAfterAnother` failed without the fix. The check's script, which delays the cells' syncs by 2 s, no longer shows it.

## Two more finds of that check

- **A roll could not upgrade the node that a finalize waited for,** since the cluster does not converge until it has. A roll now passes that one wait if some node shows that `--to-version` knows the new cluster version.
  To pass it always would let a roll back to the old release stop nodes that have pinned their disks. The test is `TestARollPassesAPendingFinalizeOnlyTowardsAReleaseThatKnowsIt`.
- **A refused skip from v0.3.0 or v0.4.0 named v0.6.0,** which refuses too. It now says to roll to each release in turn.
